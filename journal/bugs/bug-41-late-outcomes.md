# 41. Outcomes that are late behind honest leaders

**Found** on `136a673` by the first check of the promises; and by an independent reader of our own notes and failing seeds.

This is one of the ways in which the two seconds were missed. [The others](bug-41-other-misses.md) have a page of their own.

**How it showed.** Once [the oracle timed outcomes](bug-46-blind-checks.md), about one seed in 3,000 failed, such as 95001717, 95004396, 95009443 and 96002408. Slots of honest leaders had their certificates in time, and no outcome after 2 s.

**The cause.**

1. In a partition, some validators vote to skip the three windows ahead, whose leaders they cannot hear. The others do not.
2. Some stake is away, as after a restart, so nearly every other vote is needed for 60%.
3. Those who skipped ahead have spent their first votes in those windows. A restart also costs the windows that one [may have witnessed](../../docs/design/witnesses.md#restarts), which for them is one more.
4. So no block there can be notarized. But over 40% vote for each, so it gets a notar-fallback certificate, and the chain goes through those windows slot by slot. Only a block of a later window makes them final.

**The fix** has two parts. Both change only when a validator votes to skip ahead. [The model check](../../spec/README.md) already lets it do so at any moment, and Votor is unchanged.

- A validator skips one absent leader at a time, and the next only when that window has its certificate. So those who are alone in not hearing a leader spend one window's votes, and not three.
- It joins a fifth of the stake that has voted to skip a coming window, if those who are left and not silent are under 60%. Liars are too few to set that off.

**Tests.** Without the fix, `a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed` fails in five of its seeds, and `windows_that_too_few_are_left_to_notarize_hold_up_no_outcome` finds waits of 0.9 to 1.7 s, which are now under 0.4.
The first went through 2,045 seeds while it was expected to fail at once. That takes minutes, so `./test` plays those five and the first 32, and `and_so_in_two_thousand_draws` all. Each part also has a unit test.

**Rerun.** The four seeds above pass, though 95009443, with syncs of 900 ms, is still printed as [a miss](bug-41-other-misses.md#slow-disks-and-one-lying-leader). With the fix alone one of the 2,045 was still late, by 235 ms, of which each block's wait for a *credible* seal was a part. With [that rule gone](bug-23-split-vote.md) none is.
Nor is any of 500 draws of each of the four seeds' faults. Of the 5,000 seeds from 96000000 none fails, where one of the first 3,000 did. Nor does any of 6,000 from 97000000.

**The cost.** The first three of a run of absent leaders take a round of votes each, where they took one together. That is hidden while the window before them lasts, but not just after they fail, or on very slow disks.
And an honest leader loses a window that too few were left to notarize, where its blocks used to become final late.

**Tried, and undone.** A witness's reach need not pass a window that only it has voted to skip, and a restart would then cost it one window fewer. But its words then wait for one more sync. With syncs of 900 ms that failed 43 of 2,045 seeds, mostly by skipping an honest leader.

**What is not covered.** Under a fifth that skips ahead looks like liars, so nobody joins it. If its votes are needed all the same, its window goes slot by slot, or times out.
So a seed may still fail with "for the outcome of slot". Trace it before taking it for this bug.

**Attacked.** The model check does offer a skip ahead of any window at every step, and its short runs pass. Each of the four unit tests of these two pages fails with its own part switched off. Three things were found, and mended:

- **Under collectors, windows that could be notarized were given up.** Most validators hear of the others only by certificates, which leave out the farthest. With all up and 32% voting to skip, the rest joined them in 11 of 24 runs; with 21%, in none.
  Now only those who are reported as silent count as gone. `a_window_that_can_be_notarized_is_not_given_up_under_collectors` failed before. The cost: under collectors, few join until the stake that is away has been silent for so long, which among 1,200 is 55 s.
  With a fifth just down and 21% skipping, nothing was then final for up to 1.4 s, where joining made it 0.4.
- **A long run of dead leaders took too long.** With 39% down and eleven of its windows in a row, the next block was final after up to 1.1 s, and 2.1 s with five collectors, all dead. Before the fix it was 0.8 and 0.7 s.
  Now the rest of a run is skipped at once when the chain waits for it, and it is 0.8 and 1.5 s. `the_rest_of_a_run_of_absent_leaders_is_skipped_at_once` failed before.
- **The 32 seeds that `./test` played passed without the fix,** for other changes had moved the late ones. Five of the 2,045 failed, and have been added. They can move again. With both mends all 2,045 pass.

A needed skipper under a fifth was only read about, and certificates that lying collectors pick were not tried.

**The limit was looser for a short while.** When those seeds failed, the oracle was given 2 s more, and only counted the seeds that needed them. That hid the bug, and has been taken out: a late outcome fails its seed.
