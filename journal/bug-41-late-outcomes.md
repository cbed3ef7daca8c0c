# 41. Outcomes that are late behind honest leaders

This is one of the ways in which the two seconds are missed.

**How it showed.** Once [the oracle timed outcomes](bug-46-blind-checks.md), a few seeds in 4,000 failed. Slots of honest leaders had their certificates in time, and no outcome after 2 s.

**The cause** was the same in the three runs that were traced, all with the faults of seed 91002761:

1. In a partition, some validators vote to skip the three windows ahead, whose leaders they cannot hear. The others do not.
2. All restart. Those on old disks do not vote until their fence, so nearly every other vote is needed for 60%.
3. Those who skipped ahead have spent their first votes in those windows. A restart also costs the windows that one [may have witnessed](../docs/witnesses.md), which for them is one more. They vote to skip that too.
4. So no block there can be notarized. But over 40% vote for each, so it gets a notar-fallback certificate, and the chain goes through those windows slot by slot. Only a block of a later window makes them final.

In one run, 27% had voted to skip slots 5 to 20, and 20% did not vote. Slots 9 to 20 took 3.8 s. Each block waited 320 ms for want of witnesses, and then for a round of fallback votes.

**The fix.** A validator skips one absent leader at a time, and the next only when that window has its certificate. And it joins a fifth of the stake that has voted to skip a coming window,
if those who are left are too few to notarize a block there.

**Tests.** `a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed` and `windows_that_too_few_are_left_to_notarize_hold_up_no_outcome` fail without it.

**The limit was looser for a short while.** When those seeds failed, the oracle was given 2 s more, and only counted the seeds that needed them. That hid the bug, and has been taken out: a late outcome fails its seed.
So a long search of seeds can fail with "for the outcome of slot". Trace such a seed before taking it for this bug.
