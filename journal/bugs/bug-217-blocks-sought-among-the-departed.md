# 217. After a restart of all, old blocks were sought among keys that were long gone

**Found** on `3bd97c64` by a model that tested changes of committee, and wrote none of that code.

**How it showed.** After a dozen replacements of all keys, and with a fifth down, an old block took 8 to 11 s.

**Cause.** That a hand-over has ended is not stored, and is learnt again only from 80%. Until then all past keepers were asked in random order, and each dead one cost 600 ms for each stripe.

**The fix.** Leavers are asked last. And a peer that has left a request wholly unanswered goes to the back in every download that is under way.

**Tests.** `after_a_restart_of_all_old_blocks_are_not_sought_first_among_keys_that_are_long_gone`: 5.24 s of simulated time with only the second change, and 1.02 s with both.

**What it cost.** Early in a hand-over, newcomers who lack a share are asked before the leavers who have it.

**Not chosen.** Storing the epoch would change the folder's format. So the status still shows a hand-over until 80% is up.
