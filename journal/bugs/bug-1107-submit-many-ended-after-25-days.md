# TypeScript's `submitMany` threw after 25 days

**Who found it.** A model that tested the clients of 0.4.0, and wrote none of them. It put the monotonic clock ahead in place of the wait.

**How it showed.** A service fed one `submitMany` from an endless source. After 2^31 ms it threw "no answer in Infinity ms", and 6 to 14 paid transfers got no outcome.

**Cause.** No timer holds a longer time. `Deadline` cut every limit down to that, and aborted when the timer fired.

**Fix.** It sets the timer again for what is left, which mends every endless wait and every very long timeout. It costs nothing.

**Test.** `a wait without limit outlasts the longest timer`.
