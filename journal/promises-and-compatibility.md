# Checking new promises, and old releases

A model that wrote none of the product's code made these checks.

## What `only` may hide

A scenario's `only` had hidden a halt in `backup-fork`, with 32,973 of 39,942 transfers unpaid, and 11,354 expired transfers in a seed of `chaos`.
Adding B8 to each list would not have shown the second: the judge also left B8 out wherever transfers lived under 150 blocks, or the run did not end calm. Both conditions are gone,
and the judge itself keeps B8, B11, B15 and the rules on reads, whatever a scenario lists. `backup-fork` paid all 39,942.

One halt is right: with every disk rolled back, to go on would lose receipts. An order that declares an allowed halt would be another `only`. The judge instead takes that stretch from the record's own faults.

## Reads

A barrier or a client's balance is held against the highest block that any client had been told of when the request left. That needs no clock but the one machine's, and no slack.
The first run happened to use a program from just before the Rust client took barriers. The rule caught it in 4 of 38 reads, each one block old, with no partition. With the later program it caught none.

A node that refused every barrier would pass all that, so D58 asks that healthy nodes pass them. It is timed, and stays out of `./test`.

## Upgrades

The lab starts validators as `/proc/self/exe`, so replacing a file upgrades nothing. The first guess was that links with no delay would make it run the shipped program, but on one machine it never does.
So the old release's lab runs the chain, and a preloaded `shipped.c` turns each validator into whichever `tidewater` is installed. The load then comes from the old release's clients, which tries those too.

## A fixture, and not an old build

A release build costs about 36 core-minutes, and needs the history. The fixture is half a megabyte, is made in 66 s, and was checked in 20 s on four shared cores.
The examples are cut from the old documents by the script, and what they gave on the old program is the expected result, so nobody writes that by hand.
Outputs differ from run to run, so commands are compared by exit status and JSON fields. Stored history is compared by value.

A fixture cannot hold an anchor, which is sealed to a boot. Only `upgrade` tries that, and it needs the old programs.

`doctor.py` spoils a saved record for a like reason. A fresh one from a busy machine might lack the very answer that a case alters.

## What went wrong, and what was found

- The first rule for a small MTU wanted every peer named in the status, and so failed on a peer that the scenario had killed. It now wants every running peer.
- The first `restore` run left D63 undecided, for the judge skipped those rules when the chain could not be fetched, which is just when they matter. They now always run.
- That run found a bug. With every share removed under running validators, `restore --heights` gave 0, and blocks 1 to 8 stayed `unavailable` at all six. Validators had vouched for shares whose files were gone. With that mended, the same scenario breaks nothing.
