# A new leader's first block

The leader has since [stopped waiting for its parent](early-start.md), which replaced most of what is tried here.

**The problem.** The new flow control carried 60,000/s in every forecast. On real machines, 150 validators carried 48,000/s and no more, and at that load a backlog that once began
did not end. Every run here is `fleet` on 31 machines of 8 cores with AVX-512, about five validators to each, in five sites with the profile's delays and loss. Each figure is one run.

| step | 48,000/s: p50 / p99 ms, one worker | two workers | 66,000/s offered: final a second, one worker | two workers |
|---|---|---|---|---|
| at first, with `late` at 400 ms | 1,049 / 5,598 | | 48,297 | |
| 56be8b4: behind only after a slot without rest | 761 / 2,149 | 630 / 1,031 | 49,341 | |
| 62516a3: go on to the next leader when one has enough | 732 / 2,292 | | 45,874 | |
| **6951ab3: and check ahead only on idle workers** | | 640 / 1,101 | 49,536 | 53,205 |
| e17c062: and keep the first block open 200 ms for a backlog | | 667 / 1,569 | 36,708, and 12% of honest slots skipped | 51,620 |

The same steps in forecasts of 16 validators with slow workers, offered far more than they carry. Transfers in blocks, a second, from 8 to 24 s; in brackets, honest leaders skipped:

| workers slower by | at first | 56be8b4 | 7303112: small jobs | 62516a3 | **6951ab3** | e17c062 |
|---|---|---|---|---|---|---|
| 10 | 15,487 | 25,051 | 25,495 | 23,266 | 29,215 | |
| 30 | 2,949 | 4,426 | 7,872 (3) | 5,631 (5) | 9,449 | 9,520 (1) |
| 50 | 2,382 | 2,322 (4) | 4,414 (5) | 2,850 (25) | 4,998 | 5,388 |

**Two faults in the measure of room.** A validator counted as behind if one job had waited 100 ms, and took what was done in that time for its speed. A stumble of the machine thus halved its room, which takes
eleven slots to regrow. Now it takes a whole slot without rest. And [checking slices whole](processor.md) made jobs so large that a slot could end with none finished.

**A wrong guess** was that this was what held the real machines back. With the measure mended, full blocks came no faster. The blocks themselves showed it: a window's second was full, and its first often held under 9,000.

**Why the first is small.** What the last leader had no room for stayed with it until its last block had been checked. Only then was it sent on, to a leader who had yet to check it. So a leader now says
when it has enough for its turn, and forwarders go on at once. That removed a threshold, and took two forecasts of `ambush` from 2,272 and 3,336 ms to 1,914 and 1,787. They vary much: on 3681229 the same seeds give 1,804 and **4,313**, and a third 1,620.
By itself it did harm: the next leader checked those transfers in place of the block that it had to build on. They now wait for idle workers.

A liar who says that it has enough is passed too, and its blocks are then empty. It could always make them so, but `mislead` did not, and its forecast went from a p99 of 1,228 ms to 3,208, over its limit of 2,500.

**Keeping the first block open** lost. The forecast liked it, but on real machines honest leaders lost slots. We think that the block came to all as one late burst.

**What is left.** On the real machines none of this after the first step is a clear gain, and the first block is still small. A leader has its parent 250 to 570 ms after that closed, as a full block comes fast and one worker needs 200 ms for it.
It cannot execute anything until then. Windows of two slots pay this twice as often as those of four did, which [their comparison](window-length.md) in forecasts did not show. Next to try: four slots as a control on real machines, and letting
a leader fill its first block while it is still checking the parent's signatures.
