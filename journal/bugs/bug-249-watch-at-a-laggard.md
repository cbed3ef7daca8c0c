# 249. `watch` stayed with a follower at which it never caught up

**How it showed.** A follower that fetched old blocks in 0.5 s each let the watch fall further behind, beside one that had them all. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** A follower was left only if one page took 1.2 s.

**The fix.** While there is a backlog, the Rust client counts the blocks and its time of waiting. Under twice the chain's pace for 4.8 s, it turns to the next follower. Time that the reader takes does not count.

**What else was tried or weighed.** `Blocks` compares other nodes' heights. That would not do here, for the slow follower's height is as good as any.

**The test.** `a_watch_leaves_a_follower_at_which_it_does_not_catch_up` fails without it.

**The cost.** If all followers are slow, it goes round them, and each gets the list.

**Attacked.** Another model showed that the TypeScript client had the same fault. It now has the same rule and test.
