# 41. Outcomes that are late behind honest leaders

This is one of the ways in which the two seconds were missed. [The others](bug-41-other-misses.md) have a page of their own.

**How it showed.** Once [the oracle timed outcomes](bug-46-blind-checks.md), about one seed in 3,000 failed, such as 95001717, 95004396, 95009443 and 96002408. Slots of honest leaders had their certificates in time, and no outcome after 2 s.

**The cause.**

1. In a partition, some validators vote to skip the three windows ahead, whose leaders they cannot hear. The others do not.
2. Some stake is away, as after a restart, so nearly every other vote is needed for 60%.
3. Those who skipped ahead have spent their first votes in those windows. A restart also costs the windows that one [may have witnessed](../docs/witnesses.md#restarts), which for them is one more.
4. So no block there can be notarized. But over 40% vote for each, so it gets a notar-fallback certificate, and the chain goes through those windows slot by slot. Only a block of a later window makes them final.

**The fix** has two parts. Both change only when a validator votes to skip ahead. [The model check](../spec/README.md) already lets it do so at any moment, and Votor is unchanged.

- A validator skips one absent leader at a time, and the next only when that window has its certificate. So those who are alone in not hearing a leader spend one window's votes, and not three.
- It joins a fifth of the stake that has voted to skip a coming window, if those who are left and heard are under 60%. Liars are too few to set that off, and no window that could be notarized is given up.

**Tests.** Without the fix, `a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed` fails in its first seed, and `windows_that_too_few_are_left_to_notarize_hold_up_no_outcome` finds waits of 0.9 to 1.7 s, which are now under 0.4.
The first went through 2,045 seeds while it was expected to fail at once. That takes minutes, so `./test` plays 32 of them, and `and_so_in_two_thousand_draws` all. Each part also has a unit test.

**Rerun.** The four seeds above pass, though 95009443, with syncs of 900 ms, is still printed as [a miss](bug-41-other-misses.md#slow-disks-and-one-lying-leader). With the fix alone one of the 2,045 was still late, by 235 ms, of which each block's wait for a *credible* seal was a part. With [that rule gone](bug-23-split-vote.md) none is.
Nor is any of 500 draws of each of the four seeds' faults. Of the 5,000 seeds from 96000000 none fails, where one of the first 3,000 did. Nor does any of 6,000 from 97000000.

**The cost.** A run of absent leaders takes a round of votes for each, where three took one. That is hidden while the window before them lasts, but not just after they fail, or on very slow disks.
And an honest leader loses a window that too few were left to notarize, where its blocks used to become final late.

**Tried, and undone.** A witness's reach need not pass a window that only it has voted to skip, and a restart would then cost it one window fewer. But its words then wait for one more sync. With syncs of 900 ms that failed 43 of 2,045 seeds, mostly by skipping an honest leader.

**What is not covered.** Under a fifth that skips ahead looks like liars, so nobody joins it. If its votes are needed all the same, its window goes slot by slot, or times out.
So a seed may still fail with "for the outcome of slot". Trace it before taking it for this bug.

**The limit was looser for a short while.** When those seeds failed, the oracle was given 2 s more, and only counted the seeds that needed them. That hid the bug, and has been taken out: a late outcome fails its seed.
