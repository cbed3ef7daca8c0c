# 1141. A bad sector hid an intent, which was enacted later

A sector between an intent and a later fence failed for one start. `intents` said "None.", with no warning, and `withdraw` knew no such intent. The next start had it back, and signed it. It was found by a model that tried to break the fix of 1001, and wrote none of the code. No release had it.

**The cause.** Any hole cleared the intents, but only in memory, and before the warning looked for any. The fence made the log vouch, so nothing was written. Intents also went with the checkpoints, once the log's first file had been dropped.

**The fix** and its cost are those of [1140](bug-1140-damage-brought-a-testament-back.md). A hole now costs no intent. They are dropped only if the log or the anchor does not vouch, and then with a warning, and in both copies.

**The test** is `a_sector_of_the_log_that_fails_for_one_start_neither_loses_nor_undoes_a_restriction`, in `crates/store/tests/store/restrictions.rs`.
