# 97. A follower gave old balances at a heal

**How it showed.** An independent tester of the clients cut off a follower and two validators for 40 s, and restarted the follower meanwhile. It rightly said `catching_up`. At the heal it gave balances from before the cut, and said that it was healthy, in 8 of 8 runs.
With a backlog and a thin line that lasted 9 s. Nobody lied.

A follower of a follower did so for 11 to 14 s, though it had started after the heal. Its source got each old block fresh, and so looked well.

**The cause.** A source that stood still counted as seeing the chain move as soon as it sent a new block. At a heal that block is the first of its backlog. Its status, which said so, was not read again while blocks came.

**The fix.** Such a block only makes the follower read that status again. And a follower that is serving already is no longer healthy while every source that answers is behind or stands still. Its status says so, and its own followers then take it for standing.

**The tests.** `nor_does_it_when_they_begin_on_their_backlog`, `one_whose_sources_are_all_far_behind_is_not_healthy_…` and `nor_does_another_follower_serve_on_its_word` failed before.

**The cost.** After a stall, a follower hears of the second new block up to half a second later. While all its sources restart, its `/health` fails. Each of the status's `sources` has a new field, `standing`.
A follower that hears only the one which is starting no longer counts towards that one's half, for its word is an echo. So one that names two validators and such a follower waits while either validator is down.

**Attacked.** Two more testers reran these cases. The first found that the fix did not yet cover a follower of a follower. The second found that last cost, and got old balances again by restarting the lagging validators, for a follower that heard nobody passed for moving.
Now a source that is lost stays standing if it was. And a moving one is asked for its status every 2.4 s, for it may fall behind with no break in its blocks. `and_to_lose_those_sources_changes_nothing` and `a_source_that_falls_behind_is_found_out_…` failed before.
