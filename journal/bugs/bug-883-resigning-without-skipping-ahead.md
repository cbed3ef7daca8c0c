# 883. With `skip_ahead` off, each resignation cost a timeout

Only peers that skip ahead heed a leader's vote to skip its own window. A starved leader resigned whatever its own setting was, so on a chain with `skip_ahead = false` all waited out its window, though it could have led.
Among three validators at 200 ms, one of them robbed of 40%, the p99 was 1,187 ms, against 411 before leaders resigned. It broke D720, and was never released.

**The fix.** One that does not skip ahead does not resign for being starved. It cannot know its peers' setting, so it still costs a timeout if most of them differ from it.
The test is `a_starved_leader_resigns_the_next_window_…`, which was run only with the fix. It was found by a model that tested resigning, and wrote none of it.
