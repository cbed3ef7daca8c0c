# 1129. `await-restart` misjudges a downtime beside a validator that trails

**Found** by a model that tried to break the fix of 1114, and wrote none of the code.

**How it showed.** 12% of the stake lost most of its incoming datagrams. `await-restart --downtime 60` said to go. 179 slots passed instead of 148, and the validator missed one window.

**The cause.** The windows of a leader that trails are skipped ahead, and take no time. A status names the silent validators, but not those.

**Open,** and not tried. The fix is to name them in the status. A longer `--downtime` avoids it.

**The test** is `the_slots_of_trailing_leaders_do_not_count_towards_the_downtime`, an expected failure.
