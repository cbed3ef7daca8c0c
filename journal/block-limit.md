# The block limit as a parameter

A chain of protocol 2 chooses its limit, from 250 to 100,000 transfers. Raising the constant would have lost answers, for nothing tied the formats to it.

## The genesis

`block_transfers` is left out of the JSON at 24,000, and enters the chain's id only when it differs. So no chain's id or leaders changed, and a node of protocol 1 still serves a genesis that 0.1.0 reads.
The other option, a field in the genesis's bytes for protocol 2, would have given every seed of the tests other leaders.

## What stood in the way

| limit | options | chosen |
|---|---|---|
| The id index has 16 bits for a transfer's place | a wider key and a migration; or try both places that the bits can stand for | The second. Every hit is checked against the log anyway, and stored runs keep their format |
| A fetch numbers segments in a byte | larger segments; new messages; or a second byte from 255 on | The last. Blocks of 0.1.0 have at most 94 |
| A report's capacity has two bytes | units that depend on the chain; or steps of four above 32,768 | The second, which needs no chain to decode |
| A record of the log has 4 MiB | | A final block that comes whole is written in parts |
| A slot has 192 slices, and 48 before its parent is ready | | Only slices that are not full count against the 48, and a leader takes at least as many pieces as a full block needs |
| Bytes for a slot, relays' allowances, the leader's and the forwarder's queues | | They follow the limit. The queues do not shrink below the default's, so a chain of small blocks still takes a burst |
| Rates of repair, the archive, the API's blocks and sending | | `Chain::scaled` raises them in proportion |

Three were not on our list. A rescued block was read only up to 4 MiB, and would then have been deleted as damaged. Both clients refused a block of over 16 MB as JSON.
And the fetcher's bound on a header had been the only check of a fetched block's size, so the executor now makes it.

## What was checked

`scenarios/largest-blocks.toml` passed the checker with blocks of 100,000: receipts, look-ups, a validator that fetched what it had missed, a restart, and a follower that lost its disk. Unit tests cover the index on both sides of 65,536, a fetch of 391 segments, and a rescued block.
Eleven full blocks were rebuilt from the archive, the slowest in 1.1 s. Beside that run the TypeScript client read and checked a full block, in 8 s, and `tidewater receipt` its last transfer.
A register of that size has a unit test, but no expiry has been proven end to end over such blocks.
