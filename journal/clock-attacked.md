# The clock and the flow, attacked

Five liars were aimed at [the rules](../docs/design/flow.md) by someone who had not written them. Each has a scenario of its name. The figures are
forecasts, one run each, with 19% lying and windows of two slots, unless they say otherwise. "After" is with the mends in the last column.

| liar | figure | before | after | what it used, and the mend |
|---|---|---|---|---|
| `last-moment`, 9 validators, 20% crashed, small blocks | longest slot | 1,731 ms; 1,754 on real processes | 1,413 ms | A fetch waited 260 ms for a block that seemed to stream. Now not once we have voted to skip |
| the same, 40 validators at 40,000/s | longest slot | 2,056 ms | 1,828 ms | |
| the same, 200 at 50,000/s, windows of four | longest slot | 2,256 ms | 1,992 ms | |
| `ambush`, 52,000/s | p99; honest windows lost | 8,670 ms; 6 | **3,011 ms**; 0 | The next leader took its cadence from when it heard the parent's end. Now never later than the certificate allows, and it fetches at once |
| `mislead`, 52,000/s | p99; blocks shrunk | 900 ms; 13 | 892 ms; 8 | A validator passed over its own window, which made neighbours of the liars on either side. Now it counts |
| `loiter` | validators that pause it | 1 of 16, its own | 16 | A vote to skip one's own window excused it, however late. Now only before we have waited |
| `swamp`, one core's worth of workers, windows of four | honest windows lost | 1 | 0 | All checked 9 MB of transfers a slot. Now one block's worth. The liar is also paused now, so this run does not tell the two mends apart |

With no liar, `ambush`'s p99 is 793 ms, with windows of four. Another seed of `mislead` gave 2,232 ms and 27 blocks shrunk, before.

## What still works

- **The ambush misses its 2,500 ms.** Each one costs about 730 ms, and often most of the next block. Later leaders make up only 50 ms a window, so
  what is left of the chain is about the load. Its blocks are notarized, so it is never paused.
- **The longest slot has no margin.** The written path assumes that the holders are a quarter of the validators. The liar picks the largest stakes, so few serve many,
  and each sends a whole block to those who lack only its empty end. The fetch comes before the certificate because we do not vote for a block
  that we lack until 40% have ([why](lost-blocks.md)). Nothing larger than 200 validators was tried.
- **Two liars in a row** feign a loss that every validator believes.

## What transfers wait

Liars can use up each deadline at every turn, or make blocks that are valid and empty. In one [forecast](../docs/reference/lab.md#forecasts) of each scenario on 27c1e2c, with 19% lying:

| scenario | the liars | crashed | transfers a second | slowest certificate | transfers' p99 |
|---|---|---|---|---|---|
| `last-moment` | give a full block to a quarter of the stake at the last moment | 20% | 500 | 1,411 ms | 2,045 ms |
| `last-moment-full` | the same | 20% | 40,000 | 1,728 | 4,718 |
| `ambush` | end their blocks late, so that the next leader closes late too | none | 52,000 | 846 | 2,738 |

## Real overload

`throttle-and-forgers` used slow links to shrink blocks, which they no longer do. It now slows every validator's workers to two thirds of the load,
for the same 14 s and with the same limits. Slow workers excuse no slot from its two seconds, as slow links did.

It passed on real processes with windows of four, and **failed with windows of two**: a fifth of the honest slots were skipped, honest leaders were
paused, and a slot took 3.5 s to be decided. Other work may have shared those cores. A second run, which was slow before its fault began, left most transfers unanswered.
So the forecast learnt to play the fault. There three honest leaders were skipped and a slot took 2,983 ms. A leader's own slices waited behind its checks of forwarded transfers:
in a trial that made those jobs follow the limit, one was skipped, the slot took 1,817 ms, and the real run passed. What was adopted instead is a thread
of its own for coding slices. With that the forecast skips two, and the slot takes 1,921 ms. It has not been run on real processes.

In all of these the limit sank to between 1,000 and 1,900 transfers, where the workers could check 3,200. We do not know why.

## Wrong guesses

- That junk would cost the next leader its window on two cores. It did only on one.
- That `mislead` would need two liars in a row.
- The first `loiter` dripped from when its block began, which can be long before its window. It ran dry, and was paused for that.
