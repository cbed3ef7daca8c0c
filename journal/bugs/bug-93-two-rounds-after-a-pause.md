# 93. The blocks of a leader that has just come back can take two rounds

**Since mended,** by [the pre-vote](../pre-vote.md). The tests are now in `comebacks.rs`. The check of the promises found it.

**How it showed.** In one run of `pauses`, a leader came back from a pause of 45 s. The four blocks of its window, 3 s later, were final in two rounds, and had no one-round certificate (B6).

**The cause.** That run's record was not kept, but the simulator shows the same: four such blocks, 1.6 to 3 s after the return, in 3 of 640 pauses that ended at different moments.
Each validator votes to [skip an absent leader's window](../dead-leaders.md) before it comes up. In the two cases that we traced, the leader's first word had reached the near validators by then, and not the far ones.
Those had 30% of the stake, and had voted to skip. So 70% could vote for the blocks, which is enough for two rounds, and too few for one.

**No fix.** A vote cannot be taken back, and whenever it is cast, the leader's word can be on its way. Without skipping ahead, dead leaders [break the two seconds](../dead-leaders.md).
If the near ones joined the far ones, an honest leader would lose blocks that now become final. We tried neither.

**The test.** `the_blocks_of_a_leader_that_is_back_from_a_pause_are_final_in_one_round`, in [the simulator's attacks](../../testing/sim/src/attacks/known_issues.rs), ends a pause at that moment. It is expected to fail.

## On slow disks, beside a liar

Seed 110101017 missed the two seconds on `b2ceec4`, by more than the oracle allows for its syncs of 500 ms. A leader with two windows in a row had just restarted, and 29% voted to skip both before they heard it.
A liar with 19% cast no vote. So 52% voted for each block, which then needed a fallback vote of the 29%. That waits for the certificate of the block before, and for a sync.
The eight blocks took half a second each, and none was final by itself.

The seed has passed since, but only because its validators now resume at other moments. With one such window an outcome takes 3.2 to 3.6 s in six seeds, and 0.6 to 1.1 s where syncs are quick.
`and_on_slow_disks_beside_a_liar_they_have_their_outcomes_within_two_seconds` is expected to fail.

Seed 123035728 shows the same on `17c577e`, after a partition and with syncs of only 300 ms. A validator with 27% voted to skip three windows in the last 0.6 s before the heal. A liar with 19% was heard, but kept its votes for those blocks to itself, and 9% had an old disk.
So 45% voted for each of nine blocks, which then waited for that one's fallback vote and its sync. The oracle stopped the run when an outcome had taken 2 s.

So does seed 124047106, with syncs of 900 ms, on `a947bfe` and on `15cec84` alike. While 60% of datagrams were lost, a validator with 36% voted to skip two windows of one leader, 1.4 s before the heal. A liar with 19% kept back its votes for those blocks, so 45% voted for each.
Each of the eight then waited 0.9 s for a fallback vote. The oracle stopped the run 10.4 s after the heal, with none of them final, when an outcome that it timed had taken 5.6 s.
