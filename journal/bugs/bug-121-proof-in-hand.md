# 121. A follower had a proven balance, and said `busy`

**How it showed.** An independent tester of the clients killed one of a follower's three sources and paused another. All 16 requests for the proof of a balance were `busy`, though the third source answered at once.
So were 12 of 16 with one source dead and another a follower that named this one. No answer was wrong.

**The cause.** The follower waited up to 9.6 s for a majority of its sources, but gave the request up after 3 s, and with it the proof that it had.

**The fix.** It knows which snapshots are recent, so it needs no majority. One recent proof ends the wait after a second. One that is too old does not count at all.

**The test.** `a_recent_one_is_passed_on_though_no_majority_answers` failed before. In the tester's runs every request now gets its proof.

**The cost.** If the honest sources are over a second slower than a liar, the proof may be of an earlier snapshot than theirs. It is still true, and at most three intervals and 25 blocks old.
While no majority answers, each proof takes that second. Among followers that name each other the question still goes round meanwhile, and others wait their turn.
