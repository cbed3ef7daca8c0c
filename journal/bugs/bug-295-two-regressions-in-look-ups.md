# 295. A follower had 100 ms for its second source, and a stall hid `pending`

**How it showed.** Both showed in tests that had been loosened. A follower said `busy` at every try to an old transfer that was sent with `wait_ms=0`, if its first source had no proof. After six slots of a stall, a look-up said the same `catching_up` of a held transfer and of an unknown one. Neither happened in 0.1.0. It was found by a model that reviewed the tests, and wrote none of them.

**The cause.** The least wait for a verdict had been cut from 900 to 500 ms for the sake of validators, and a second source was asked only after 400 ms, even if the first had failed. The look-up threw away what it had found when its barrier failed.

**The fix.** The next source is asked as soon as one fails, and a follower has 900 ms again. The look-up's error has `"pending":true` if the node holds the transfer.

**What else was tried or weighed.** A plain `pending` in a stall would break the promise that a look-up is at most six slots old: the node may be the one that is cut off.

**The test.** `in_a_long_stall_a_look_up_…` was an expected failure. `a_source_that_is_slow_holds_…` had required the 410 ms, and now requires 20. The two tests with `wait_ms=0` run in CI again.

**The cost.** An old transfer that was never paid is now put to all sources in quick succession.
