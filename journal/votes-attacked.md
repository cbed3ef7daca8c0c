# The witnesses, the collectors and the restarts, attacked

Someone who wrote none of them read the three for what liars control. [The audit](../docs/audit.md#the-witnesses-argument-checked) has the verdict on the witnesses' argument.

## Answers used up the pace

**The problem.** Votes and witnesses' words are taken to arrive within 160 ms. They shared one queue with pongs and the answers to asks, first come first served, and
since [pacing](pacing.md) that queue drained at 40,000 datagrams a second. Among 1,200, the budgets let liars have 13,600 pongs a second, and each of them 16 answers. An answer is two or three datagrams while
all is well, and up to twenty while certificates pile up above the last final block. So a dead leader or two fill the queue, late votes keep blocks from finality, and that makes the answers longer.

`pester` is a liar that does nothing else. These are forecasts of `scenarios/pester.toml` on 05d29da: 120 validators with a tenth of the pace, 19% lying and 20% crashed, 500 transfers a second for 40 s.

| | p50 / p99 ms | slowest certificate |
|---|---|---|
| the liars behave | 559 / 887 | 716 ms |
| they pester, and nothing is paced | 544 / 873 | 809 ms |
| they pester | **nothing is final from the 19th second to the end, 52 s later** | 18,569 ms |
| they pester; mended | 560 / 896 | 698 ms |

**The mend.** The pace is for fan-outs, so a message for one peer is neither held back nor counted, unless it is repair. An urgent fan-out goes before urgent messages for one peer.
A queue of their own within the pace was not built: before relayed pieces the answers would starve those, and after them honest askers would wait behind the liars'.

**What is left.** The answers are still sent. Where machines drop what they cannot carry, liars can make them drop votes so.
