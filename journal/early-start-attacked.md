# The early start, attacked

[The rules](../docs/design/distribution.md#from-slices-to-a-block) were read and attacked by someone who had not written them. No way was found to fork the chain, halt it, void an honest
block, or make honest validators differ on one. Three liars did harm, and each has a scenario of its name. The figures are forecasts on five continents with one liar of 19%,
on seeds that the mends were not made on. "Before" is the same build with that one mend taken out.

| liar | figure | before | after |
|---|---|---|---|
| `mirage`, 16 validators, seeds 11 to 13 | p99, ms | 4,570; 5,120; 5,364 | 3,599; 2,727; 4,386 |
| | longest wait, ms | 8,660; 10,283; 7,166 | 4,006; 4,056; 5,545 |
| its control, `censor` | p99, ms | | 3,599; 2,723; 4,384 |
| `rush`, 9 validators, seeds 11 to 18 | honest leaders skipped, in all | 3 | 0 |
| | longest slot, ms | 814 to 1,041 | 528 to 611 |
| `rush-many`, a fifth down, seeds 11 to 13 | p99, ms | 4,417; 4,478; 6,646 | 3,869; 3,604; 5,407 |
| | longest slot, ms | up to 1,497 | up to 1,520 |
| `forestall`, 16 validators with one worker four times slower than usual, seeds 11 to 13 | honest leaders skipped | 8; 10; 18 | 0 |
| | p99, ms | 3,530; 3,716; 3,952 | 1,299; 1,444; 1,422 |

## What broke

**A censor could reach through the next leader's window** (`mirage`). It drops what is forwarded to it, and shows the next leader alone a last block in which all of that is paid.
That leader tried transfers on the highest block that it had executed, so it dropped them as replays, and no forwarder sends a transfer twice for one window.
Now it tries them on the highest *certified* block, which no liar can show to one validator. The hint in its slices is still the highest block.

**False slices were found out one at a time** (`rush`). Slices that wait for their parent put off a fetch, since a fetched copy would wait too. But a fetched copy is then done, and
false slices are only then seen to be false. A liar who sends its window at once, and the next leader four false slices on the true parents, made that leader fetch four blocks in turn.
Now a validator that cannot wait fetches them together. Others still do not, or every lost block would cost the fetch of the next one too.
To hash what the slices propose would tell exactly, but not where a transfer fails, and it was not built.

**An early leader could bury the block before its own** (`forestall`). Its first slot begins when that block is due to close, and workers take jobs as they come. So 24,000 signatures
stood ahead of an honest leader's last slice. Now a window's signatures are checked once the last block before it is held, or the window is ready.

| tried against `forestall`, seeds 1 to 3 | honest leaders skipped |
|---|---|
| nothing | 5; 10; 21 |
| only the first slot may begin before its window is ready | 5; 8; 20. The guess was that it takes all four slots. One is enough |
| no slot begins before the last slice of the one before is heard of, as without the early start | 1; 3; 4. So the hole was there, and smaller |
| checks wait for the block before | 0; 0; 0 |

It takes slow machines. With workers only twice as slow no leader was skipped, but the longest slot went from 524 ms to 850. The mend cost honest leaders nothing that showed:
200 validators on shared machines at 48,000/s had a p50 and p99 of 574 and 862 ms with it, and 577 and 867 without. It was not measured among 1,200.

## What held

- **Starting the next leader three slots early,** with four false last slices at once and the true blocks on time. At 40,000/s the p99 was 3,159 and 4,495 ms on two seeds,
  where `censor` gave 3,870 and 5,010, and nobody was skipped. That liar was not kept.
- **A last slice that waits for a height to come.** With `false-end-awaited` planted, all four scenarios miss, on their own seeds:

  | scenario | as it is | planted |
  |---|---|---|
  | `false-end`: longest slot | 1,520 ms | 2,556 |
  | `last-moment-numbers`: longest slot | 1,406 ms | 2,507 |
  | `waylay`: honest leaders skipped | 0 | 7 |
  | `future-numbers`: honest leaders skipped | 0 | 2 |

- **Junk, in part.** On real processes, one run each on a busy machine: `overspender` passed with a p99 of 751 ms. `junk-funded` met its limit for honest validators' clients with 1,553 ms,
  but **missed** the 2,000 for all clients with 2,646, as `junk-funded-long` did before these mends. Whether the early start is the cause was not found out.
- **The checks bite.** Of 1,000 seeds, 203 fail if a failed transfer is kept in the block, and 20 if the first hint binds. Each mend above is [a planted bug](../docs/testing.md#planted-bugs) too.
- **By reading only.** An honest leader's numbering is young enough for any parent that it could name. A slot costs at most a block and a slice of signatures, and two executions.
  The order in which slices come can decide whether a *liar's* block is void here or made there, which is no more than withholding it would do.

## What is left

All of these are from reading, and none was run to a figure of its own.

- A leader that was started over 1.1 s early takes its block for one that was open through a stall, and closes it with one slice. A liar can so cost its successor most of a block's room.
- A transfer that spends what its sender was paid in the very last block fails if the next leader tries it before it has that block and its certificate. It then waits for the leader after.
- `forestall`'s slices are still rebuilt out of turn, and its longest slot is 930 ms on those slow machines.
