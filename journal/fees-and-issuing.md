# Fees and issuing

One account with $1,000 paid itself 230,000 times in 11 s at no cost. No money could be issued, nothing said what a unit was, and a supply of $1 billion forced a least balance of $14.91.
[formats.md](../docs/reference/formats.md#the-rules-of-money) has the rules that answer that.

## Choices

The options that we did not choose were reasoned through, and not built.

| question | option | verdict |
|---|---|---|
| in a genesis | a field for each | A second set of rules beside those of a proposal, and the chain id's 32 spare bytes do not hold them |
| | **a list of the proposal's own `Parameter`** | Chosen. An empty list has no bytes, so every chain keeps its id |
| `max_fee` | fixed by the first parameters of protocol 2 | The review's way. But `propose` moves to protocol 2 by itself, so admitting a member would have ruled out fees for ever |
| | **set once, at any time** | Chosen. Until then a signer is promised nothing, as under protocol 1. A chain can set 0 |
| the supply | a page in snapshots, and a field in checkpoints | A new format of both |
| | **the sum of the balances** | Chosen. A frozen balance counts. The price: on a chain with an issuer, a restore no longer checks the sum, but only the checksum or the root |
| admission before a change of fee | by the higher fee | The review's way. For seven minutes nobody could empty an account, for the lower fee leaves dust |
| | **by the next block's rules** | Chosen. Admission is only advice, and pending transfers are judged again. Quotes and `pay` do use the higher |
| typing 12.50 | a point means the currency | A spreadsheet saves 12.00 as 12, which would pay a hundredth |
| | **only with the code, and with all decimals or none** | Chosen |
| the default least balance | 1, with a cap | With no fee, anyone could fill the cap for a sum that it gets back, and nobody could open an account |
| | **as before, unless there is an issuer or the launch asks** | Chosen |
| the busiest senders | count every transfer | A table look-up for each, to draw a list |
| | **32 at random from each of 64 blocks** | Chosen |

## What it costs

`cargo bench -p tidewater-ledger -- 1000000 300 0 FEE`, three times in turn on four cores of a busy host. The differences are within the noise.

| | executing a live transfer, ns | the whole run, processor seconds |
|---|---|---|
| before | 549, 551, 533 | 22.2, 21.9, 21.7 |
| no fee | 548, 532, 561 | 21.5, 21.2, 22.2 |
| a fee of 3 | 549, 523, 541 | 21.2, 20.1, 21.8 |

Whole validators took 0.406, 0.426 and 0.405 cores with no fee, and 0.413, 0.421 and 0.409 with `--fee 3`, which is 0.5% more. That was `bench-steady` cut down to fit four cores: five validators, 24,000 transfers a second, 20 s, and seeds 1 to 3 in turn.
The checker's replay agreed on every fee.

The full `bench-steady` then ran with ten validators for 60 s, on an idle EPYC with no AVX-512, six times in turn with seed 60917. With no fee they took 0.779, 0.769, 0.776, 0.722, 0.810 and 0.768 cores.
With `--fee 3` they took 0.749, 0.821, 0.772, 0.723, 0.767 and 0.760. So no cost shows, though noise of this size could hide a few percent. Every run made all 2,880,977 transfers final, with no violation.

The cost of a transfer is its cache misses, and a fee adds none: it is summed in the draft and credited once. Addresses are compared with the issuer only if there is one, and with the fee account only when a rule would otherwise fail.

## What was checked

`ledger/tests/money.rs` holds the ledger to a model in 128 bits, over 200 seeds of three epochs, with sums at the edge of 64 bits. The simulator's seeds from 7,000,000 have an oracle with its own replay.
The first 1,000 pass. An earlier run found a panic in the hand-over of the archive, at 7,000,425, which was mended. Three planted bugs were each applied by hand, and failed the model's test.
