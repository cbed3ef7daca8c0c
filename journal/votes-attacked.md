# The witnesses, the collectors and the restarts, attacked

Someone who wrote none of them read the three for what liars control. [The audit](audit-of-0.1.0.md#the-witnesses-argument-checked) has the verdict on the witnesses' argument.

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

**What is left.** The answers are still sent. Where machines drop what they cannot carry, liars can make them drop votes so. With five of those validators to a machine of
12,000 datagrams a second, the mended chain has a p99 of 910 ms while the liars behave, and leaves 7,868 transfers unanswered while they pester. That does not tell the answers from the questions, for most machines
there have a liar on them. The budget counts answers and not their datagrams, and nobody has tried a smaller one.

## Stake that leaves late is not seen to return

Timeouts go back when a validator answers that has not since they began to grow. One that answered at first and left later is not new, and rightly so, or a liar could keep them short by coming and going.

In the simulator, 20% were down, and a liar of 19% kept the chain moving and never final, and sent no block in its own windows. One host of 2% was cut off for a minute, and then another until the tenth.
Timeouts grew to over 4 s. In one seed of four the liar led as the network healed, and its window lasted **4.7 s** from then; with the same host away throughout, 0.2 s. Later windows of the liar's took 0.7 s at most.

Pings cannot tell those two hosts from two liars who take turns. So each validator's first return [now counts](standstill.md#a-heal-that-pings-do-not-show), and no later one. [The promises](../docs/design/promises.md#the-fine-print) say what is left.

With the same host away for 400 s, one seed of eight also failed "two seconds" at that host alone: 2 s after its return it still lacked a certificate for an early slot of a stretch of over a thousand. That was not traced.

## What held

Forecasts on 3c88758 of 240 validators with a fifth of the pace, so with collectors and drawn seats. 19% lied and 20% had crashed; 300 transfers a second for 50 s; one fresh seed each.
No transfer went unanswered, and no honest leader was skipped.

| lie | p99 ms | slowest certificate |
|---|---|---|
| `example-44` | 1,536 | 934 |
| `discord` | 1,408 | 965 |
| `last-moment` | 3,234 | 1,346 |
| `loiter` | 2,160 | 978 |
| `mix` | 2,006 | 1,069 |
| `pester` | 931 | 498 |
| `selective-votes` | 1,158 | 689 |
| `withholding` | 2,289 | 1,065 |

These were only reasoned through, and gave no attack:

- **Collectors.** Every vote that a fallback rule needs goes to all by the slot's deadline, whatever certificates liars show. Liars cannot seem nearer, so they cannot take the honest out of a collector's audience.
- **Old disks.** A hello lists 128 slots, and at most 80 lie between the first slot that a validator resumes in and its last vote. A peer keeps votes for every slot that the asker may resume in. A liar
  cannot revoke a sound log, for that takes a signature which the log lacks. The assumption is exact, once it says *when* the answers came; two sentences now do.
- **The operator's word.** Another user of the machine can take the socket's name first. The validator then warns and cannot be confirmed, and that user can tell the operator that it was. It cannot make a backup trusted.
  A start script that asks again and again does get its word taken, after 2.2 s; nothing can stop that.
