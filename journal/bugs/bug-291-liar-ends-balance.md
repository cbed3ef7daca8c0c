# 291. One liar ended `provenBalance`, and an honest node was called a liar

**How it showed.** One node's refusal ended the wait for a snapshot. A cut-off node whose excerpts ended early was reported as `Invalid`. A model that tested the clients, and wrote none of them, found it.

**The cause.** `catching_up` did not count as a reason to go on. The API allows excerpts to end early.

**The fix.** It counts now, and an early end is `unavailable`, in Rust too.

**The test.** "a liar's refusal does not end the wait for a snapshot" failed before. "the oldest block is needed too" now expects `unavailable`.

**The cost.** None.
