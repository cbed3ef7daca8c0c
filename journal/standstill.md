# One rule for the standstill

**The problem.** Attacks on 25def5c halted the chain in three ways, and each was a short cut with nothing behind it.

| halt | cause |
|---|---|
| 398 s with nothing final (`discord`), and minutes after an ordinary fault (`hiccups`) | Each validator paused leaders by its own timeouts. With 39% silent, one who has paused a leader that the others have not keeps its blocks from finality. |
| for good, in 13 seeds of 40 (`hidden_parent`) | A block had the votes for SafeToNotar, but those who had skipped it did not know that its parent was certified. Nobody asks for what it does not know that it lacks. |
| 8 blocks in 1,300 s, with syncs of 900 ms | Witnesses waited for a sync inside a fixed deadline. Timeouts did not grow for ten minutes, since pings were prompt, and then the first final block reset them. |

## No pauses, and four slots

A schedule must not rest on private timeouts, so pausing went (e8817e0). Windows of two slots [had needed it](window-length.md), and cost a large committee
a slow first block twice as often, so they went too. Liars now cost more time. One could pass over poor leaders by a rule that reads only the final chain. We did not try that.
