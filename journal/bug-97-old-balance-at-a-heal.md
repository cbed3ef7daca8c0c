# 97. A follower gave old balances at a heal

**How it showed.** An independent tester of the clients cut off a follower and two validators for 40 s, and restarted the follower meanwhile. It rightly said `catching_up`. At the heal it gave balances from before the cut, and said that it was healthy, in 8 of 8 runs.
With a backlog and a thin line that lasted 9 s. Nobody lied.

**The cause.** A source that stood still counted as seeing the chain move as soon as it sent a new block. At a heal that block is the first of its backlog. Its status, which said so, was not read again while blocks came.

**The fix.** Such a block only makes the follower read that status again. And a follower that is serving already is no longer healthy while every source that answers is behind or stands still.

**The tests.** `nor_does_it_when_they_begin_on_their_backlog` and `one_whose_sources_are_all_far_behind_is_not_healthy_…` failed before.

**The cost.** After a stall, a follower hears of the second new block up to half a second later. While all its sources restart, its `/health` fails.
