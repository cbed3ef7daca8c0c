# 97. A follower gave old balances at a heal

*Replaced* by [a read barrier](../read-barrier.md), which also closes what stays open here.

**How it showed.** An independent tester of the clients cut off a follower and two validators for 40 s, and restarted the follower meanwhile. It rightly said `catching_up`. At the heal it gave balances from before the cut, and said that it was healthy, in 8 of 8 runs.
With a backlog and a thin line that lasted 9 s. Nobody lied.

A follower of a follower did so for 11 to 14 s, though it had started after the heal. Its source got each old block fresh, and so looked well.

**The cause.** A source that stood still counted as seeing the chain move as soon as it sent a new block. At a heal that block is the first of its backlog. Its status, which said so, was not read again while blocks came.

**The fix.** Such a block only makes the follower read that status again. And a follower that is serving already is no longer healthy while every source that answers is behind or stands still. Its status says so, and its own followers then take it for standing.

**The tests.** `nor_does_it_when_they_begin_on_their_backlog`, `one_whose_sources_are_all_far_behind_is_not_healthy_…` and `nor_does_another_follower_serve_on_its_word` failed before.

**The cost.** After a stall, a follower hears of the second new block up to half a second later. While all its sources restart, its `/health` fails. Each of the status's `sources` has a new field, `standing`.
A follower that hears only the one which is starting no longer counts towards that one's half, for its word is an echo. So one that names two validators and such a follower waits while either validator is down.

**Attacked.** Two more testers reran these cases. The first found that the fix did not yet cover a follower of a follower. The second found that last cost, and got old balances again by restarting the lagging validators, for a follower that heard nobody passed for moving.
So a source that is lost gains nothing by it. And a moving one is asked for its status again and again, for it may fall behind with no break in its blocks. `and_to_lose_those_sources_changes_nothing` and `a_source_that_falls_behind_is_found_out_…` failed before.

## Two more ways round it

**How they showed.** Another tester got old balances from a restarted follower twice more. Nobody lied.

- Its two sources were cut off, 4 s apart, and then only the link between them came back. One fetched ten old blocks from the other, and for 2 s said that a block had just come. The follower began to serve, at height 51 of 114, in 3 of 3 runs.
- Its two sources were followers that named each other, and a third that had fallen behind on a thin line. Each took the other for moving, for as long as old blocks came. It gave height 86 of 157, in 2 of 2.

**The cause.** "Moving" meant that blocks arrived, and was passed on as one bit with no origin.

**The fix.** One rule, in `motion.rs`, replaces those for a source's word and for a follower's own health. The word that the chain moves begins only at a validator that is in touch with 60% of the stake.
A follower passes on the word's age, counted from when it asked, and after 10 s the word is void. An echo is never younger than what it echoes, so a ring needs no rule of its own. No wall clock is read, and a liar can claim no more than it could.
Among over 96 validators `heard_stake` can be a minute old, so the validator's links must agree with it. The first case was also run with `vote_collectors = 2`, where the cut-off validator said that it heard all, and its links that it did not.

The time in a header would be proven, but it is [behind for minutes after a stall](../../docs/design/time.md#a-date-in-doubt), and the follower's own clock may be wrong.

**The tests.** `nor_when_they_get_old_blocks_from_each_other` and `followers_that_name_each_other_do_not_vouch_…` failed before. The tester's runs now give no old balance.

**The cost.** A follower asks each source for its status twice a second, where that was every 2.4 s. Its `/health` fails if none has given one for 10 s. A ring takes up to 10 s to find out that it stands.
The word ages at each step, so a follower that is some twenty steps from a validator may not begin to serve. `sources` have the new field `since_moved_ms`, and an earlier follower, which lacks it, counts as standing.

**Attacked.** A tester found that the word aged too fast [with short slots](bug-123-short-slots.md), and one more way round, which follows.

## The moment of the heal

**How it showed.** Two sources were cut off 4 s apart, and their followers restarted. The link between the two came back, and a moment later all others. In 5 of 25 heals some follower gave a balance that was 29 to 43 blocks old.

**The cause.** An old block from the other had just come, and the links were back 20 to 130 ms before the first certificate of the tip. One status from that moment was enough to serve on.

**The fix.** When a source that is new, or has stood or been lost, says that the chain moves, the follower asks again after half a second, and goes by that answer.

**The test.** `nor_in_the_moment_in_which_their_links_come_back` failed before. The tester's script, with collectors, gave an old balance in 3 of 15 heals before, and in none of 18 since.

**Attacked.** At first only a source's very first word was asked twice. A tester got old balances from followers of a follower that had kept running, in 2 of 18 heals, for that one passed the false word on for half a second.
`one_word_from_a_source_that_has_stood_is_not_believed` failed before.

**The cost.** After a stall or a lost connection, a source's stream is opened half a second later. A follower begins to serve half a second later, and that adds up along a line that starts together. The rule rests on time: a validator that was in touch for longer than that, and learnt of no later block, would still be believed. No run has shown one.
`it_does_not_serve_though_the_moment_of_a_heal_lasts` is expected to fail.

## A source that trails

**How it showed.** An independent tester restarted a follower whose source, another follower, was catching up over a thin line. In 8 of 8 runs it gave a balance that was 8 to 19 blocks old.

**The cause.** A source counted while it was up to 25 slots behind what it knew to be final, and its height then became the goal.

**The fix.** A source that is new, or has stood or been lost, counts only once it has come to the last slot that it then knew to be final. One that always trails gets there too. A liar can only keep itself from counting.

**The test.** `nor_while_they_lack_blocks_that_they_know_of` failed before.

**The cost.** Such a source counts later, by as much as it trails. One that counts already and then falls behind, by up to 25 slots, goes on counting.

**Attacked.** Another tester reran that case, and none of 8 runs gave an old balance. Two things stay open, each with a test that is expected to fail, and no fix was tried for either.

- **The fix does not reach one step further.** A follower does not pass on that its source trails. One that restarted behind it gave a balance that was 3 or 4 blocks old in 5 of 5 runs, and up to 18 behind a source that always trails. That breaks B18.
  The follower between could report its source's `finalized_slot`, but that is a word that a liar can give too. The test is `it_passes_on_that_its_source_trails`.
- **The fix has a bug of its own.** After a lost connection, a source that trails stands until it has caught up with what it knew, so a follower that is serving fails `/health` for that long. With a trail of 8 s and a break every 4 s, that was nearly always.
  The fix stays, for an old balance is worse. The test is `a_source_that_trails_goes_on_counting_after_a_lost_connection`.
