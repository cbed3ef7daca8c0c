# 1052. A validator whose core thread hangs denies final blocks

**Open. Found** among 1,200 real validators, in two runs of five, and listed by a model that read the journal and wrote none of the code. One validator in each refused blocks that had long been final.

**We had taken them for slow, and they had stopped.** The lab asks only after the drain, and then waits 30 s for each to catch up. In `4201` the refusals came 76 s after the load had ended. From slot 116 on, some validator's trace has no block at all.
The counters have 60 slots with a disk behind, against 3 to 23 in the other runs, which fits one machine's disk that hung for the load's last seven seconds. The validators' logs were not kept, so **this is a guess.**

We tried three faults on one real validator of four, and asked it for each block that had been final for 10 s.

| what hangs | 0.4.0 |
|---|---|
| its syncs | gives all |
| its syncs, and its writes through the C library | gives all |
| its core thread, as in a page fault on such a disk | `not_found` for 100 of 116 |

**The cause.** A validator [passes a question on](bug-294-final-blocks-refused.md) if it knows that it is far behind. It looks only once it has stopped serving, and the core thread says when that is. A core that does not answer counts as knowing of no later block.
The same leaves a gap for a slow one, which serves until it is 32 slots behind, and so denies blocks that are up to 12.8 s old.

**The fix that we undid** is [a patch](../patches/hung-core-passes-on.patch). It always asked the core about a block beyond its tip, and asked the peers if the core did not answer. The block then came after 3 s. But [it served forged blocks](bug-1234-a-hung-core-handed-on-forged-blocks.md), which is worse.

**What to try.** Say `catching_up` when the core does not answer. The patch's other half, for a slow core that still answers, may be sound alone, and was undone untested.
If those two machines had lost their datagrams and not a thread, no fix could help.

**The test** is `one_whose_core_thread_hangs_passes_later_blocks_on`, an expected failure.
