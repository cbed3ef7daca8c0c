# 98. One look-up went round among followers for ever

What stays open here has [since been mended](../read-barrier.md#followers).

**How it showed.** An independent tester of the clients had four followers, which keep few blocks, name each other as sources. One look-up of an old transfer that was never paid had them still asking each other four minutes later.
Every old block or receipt then took 4 to 10 s, or was `busy`.

**The cause.** A follower passes such a question on to its sources, and nobody can prove an absence. It went on though its asker had left, so each hop outlived the one that began it.

**The fix.** A follower gives a question up when its asker leaves. All hops then end with the first, within its ten seconds. A validator still goes on, for it asks no API, and keeps what it has fetched.

**The test.** `a_look_up_that_goes_round_among_followers_ends_…` failed before. In the tester's run the followers now ask each other 52 times, and then no more.

**The cost.** A follower's client that asks again begins again.

**Attacked.** Another tester reran that case, and the look-up ended.

## What stays open

Among followers that name each other, one such look-up can still delay other old ones for those ten seconds. No fix was tried. `a_look_up_that_goes_round_holds_up_no_old_block` is expected to fail.
