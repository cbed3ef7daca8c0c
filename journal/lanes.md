# Lanes, and what the entry validator pays

**The problem.** One thread served every connection, checked every signature and made every receipt, so a node topped out at 59,000 transfers a second. [A scheduler of our own](crowds.md)
rationed that thread, and caused bugs [140](bugs/bug-140-interrupted-turn.md) and [142](bugs/bug-142-pass-in-the-crowd.md): a request that had begun went to the back of 8,000 others for each step, with its passes in hand.

## The design

| option | why not, or why |
|---|---|
| One runtime on many threads | A crowd is then in every thread's queue. Not built. |
| A thread for each of the four old lanes, and nothing else | Within a lane each step of a request still waits a whole round. The planted bug `crowd-begins-at-once` is this design. |
| A low priority for all without credit | A till's first request has no credit, and would wait on any busy machine. Not built. |
| A timer on the wait to begin | 8,000 timers that fire together fill the run queue again. So the wait is looked at when its turn comes. |
| Several threads for merchants | Each would have smaller batches, which is what costs most. Large batches go to a pool instead. Not built. |
| The desk on the merchants' thread | It saved 2 to 5% of the API's time in two runs, which is too little for letting connections delay final blocks. |
| **Five lanes and a desk; requests wait before they begin** | [Chosen](../docs/design/server.md#lanes). The fifth lane, for those who ask without pause, does what the old head start did. |
