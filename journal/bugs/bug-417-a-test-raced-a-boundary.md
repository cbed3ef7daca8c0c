# 417. A test's first payout raced a boundary

**Who found it.** The model that ran the tests again and again on crowded cores, after [402](bug-402-a-child-keeps-a-lock.md).

**How it showed.** `payouts_a_watch_and_followers_go_through_a_change_…` failed in one run of three, at a load average of 400. Every answer was right.

**The cause.** It required that its first payout, which began after the change was announced, paid no fee. That held only if it landed in the seven seconds before the boundary.

**The fix.** One more payout comes before the announcement, and each row must have the fee of its height. The test no longer fails if a slow machine fits no payout between the announcement and the boundary.

**The cost.** None.
