# Protocol versions

## The problem

Nothing carried a version. A build with other datagrams would have been dropped as malformed or forged, in silence, and a genesis with a new field was "not a genesis file".

## Two numbers

The links and the chain change at different speeds, and for different people. A merchant's client must refuse rules that it does not know, and must not care how validators find each other.
With one number, every change to the links would have made all clients upgrade. So the genesis has a version, which is fixed, and each link agrees on its own.

The genesis's version stands where a chain's id had 32 zero bytes, less one. So the id binds it, and every id of version 1 is what it was. A new field among the bytes would have changed every leader schedule, and with it what every seed tests.

## Where a link agrees

| option | why not |
|---|---|
| One number, in the stamp's key | No range, so no rolling upgrade, and a mismatch looks like a forgery. |
| In the first probe, leaving the handshake as it was | Builds from before versions could still have linked. But messages would arrive before the version was known. |
| A range in the hello and the welcome, under the stamp | Chosen. Builds from before it do not link with those after it, and none had been released. |

Version 2 adds introductions, so there is a real difference to cross. A validator held to version 1 neither sends nor takes them.

A validator of another chain shares no secret with us, so its refusal cannot be authenticated. It echoes the hello, which keeps out those who cannot see our traffic, and it is believed only for words.

## What ran

`scenarios/upgrade.toml`: twelve real validators with emulated delays, at 3,000 transfers a second, on a busy machine. All begin held to version 1. A sixth of the stake restarts every 17 s, speaking 1 and 2,
and then a third gives up version 1. It is one build throughout, with `link_versions` set anew for each start. All 420,242 transfers became final, with a p99 of 611 ms. No honest slot was skipped,
the slowest was final in 575 ms, the checker found nothing, and every link ended in version 2. `./test` runs the same with six.

An earlier run failed, with one slot of 2.7 s. The lab called its times void: all twelve validators, the load generator and the sampler stood still for the same two seconds, on a machine with a load of about 60.

As a control, one validator of six went straight from version 1 to version 2. The run failed for its missing links, and both ends logged the cause.
