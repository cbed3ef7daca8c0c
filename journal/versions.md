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
