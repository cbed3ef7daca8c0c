# 1052. A validator whose core thread hung denied final blocks

**Found** among 1,200 real validators, in two runs of five, and listed by a model that read the journal and wrote none of the code. One validator in each refused blocks that had long been final.

**We had taken them for slow, and they had stopped.** The lab asks only after the drain, and then waits 30 s for each to catch up. In `4201` the refusals came 76 s after the load had ended. From slot 116 on, some validator's trace has no block at all.
The counters have 60 slots with a disk behind, against 3 to 23 in the other runs, which fits one machine's disk that hung for the load's last seven seconds. The validators' logs were not kept, so **this is a guess.**

We tried three faults on one real validator of four, and asked it for each block that had been final for 10 s.

| what hangs | 0.4.0 |
|---|---|
| its syncs | gives all |
| its syncs, and its writes through the C library | gives all |
| its core thread, as in a page fault on such a disk | `not_found` for 100 of 116 |

**The cause.** A validator [passes a question on](bug-294-final-blocks-refused.md) if it knows that it is far behind. It looked only once it had stopped serving, and the core thread says when that is. A core that did not answer counted as knowing of no later block.
The same left a gap for a slow one, which serves until it is 32 slots behind, and so denied blocks that were up to 12.8 s old.

**The fix.** It always asks the core about a block beyond its tip. If the core does not answer, any height may be final, and it asks its peers.

**What it costs.** Such a request takes one question to the core, as a status does. If the core hangs, the block comes after 3 s.

**What is left.** If those two machines had lost their datagrams and not a thread, no fix could help. A machine that needs over 3 s to fetch a block still says `catching_up`.

**The test** is `one_whose_core_thread_hangs_passes_later_blocks_on`.
