# Fetching a long chain that is not final

Liars whose stake decides each quorum can withhold their final votes. The chain then grows without becoming final, for as
long as they like. A validator that returns to it can vote for a block only once it has executed the whole stretch.

## The problem

The set of wanted blocks was worked out afresh, from every certificate and every ancestor, on each tick and on each fetched
header. A metered simulation had a tick pass 100,000 steps after 130 s without finality, and grow from there. Blocks that
were not final were fetched 8 at a time, taking turns every 1.1 s, lest some that were lost for good held up the rest.

## The options

| option | why, or why not |
|---|---|
| Report "catching up" while far behind | True, but the chain needs that stake's votes all the same. |
| Certify no block far beyond the last final one | A change to the voting rules, with its own proof of liveness to make. |
| Send headers in runs | Chosen too, on second thoughts. Certificates were to name the blocks, but liars leave slots without any. |
| Keep blocks apart by why they are wanted | Chosen. |

Only a block with votes and no certificate can be lost for good. Once those have places of their own, the certified ones can
go strictly from the oldest up, and need no turns. Each certificate and header is followed only until it meets a block that
is already known, and a block that waits for its parent is woken by that parent.

## What it gave

`attacks::long_stretch` cuts 22% of the stake off for two minutes, with empty blocks. Over its eight seeds the stretch is
final 0.9 to 1.9 s after the healing. Before, it took 0.9 to 2.3 s, so the gain there is small. Both figures are from before
the runs of headers, without which siege 900654 took 2.25 s over some 340 blocks.

## What is left

Each block is marked, executed or proven once, but one event can do that for a whole stretch: the certificate that at last
makes it final, for one. A proof for a block deep in the stretch lists all its descendants. And a stretch that has become final
without certificates of its own is still learned one header to a round trip.
