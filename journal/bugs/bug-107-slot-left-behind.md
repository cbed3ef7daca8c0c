# 107. A slot that a long partition has left behind waits for the next final block

**Open.** We found it while tracing [bug 105](bug-105-empty-after-a-partition.md), in 3 of 100 other draws of that seed's leaders and delays.

**How it showed.** Two seconds after the heal, a validator still had no certificate for slot 7, in which the partition had begun. That breaks promise 4.

**The cause.** All had voted for that slot's block, but only the liar had heard both sides. It kept the certificate to itself, and helped one side to go on for over 100 slots, with nothing final.
That side had then [dropped the slot's votes](../../docs/design/voting.md#what-is-kept), which were over 64 slots behind, and took no more. So the certificate could not form again after the heal, and only a later final block could decide the slot.
Several windows were skipped before the next block, which was notarized 1.9 to 2.2 s after the heal. Later slots had their certificates meanwhile.

**No fix was tried.** Votes are dropped so that memory stays flat while nothing is final. Keeping those of slots without a certificate needs a bound of its own.
Nor is it a small change: a validator casts no vote below that same floor, and one that resumes from its log relies on where it lies.

**The test.** `a_slot_that_a_long_partition_has_left_behind_is_certified_within_two_seconds_of_the_heal`, in [the simulator's attacks](../../testing/sim/src/attacks/known_issues.rs), scripts it, for those draws no longer show it. It is expected to fail. Its control heals while the slot's votes are still kept, and passes.
