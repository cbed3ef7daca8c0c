# 105. After a long partition, blocks can stay empty for three seconds

**Since mended,** by [the pre-vote](../pre-vote.md). A fresh seed of the simulator found it: 123001685, on `17c577e`.

**How it showed.** After a partition of 29 s, nothing was final until 3.0 s after the heal. Ten blocks of honest leaders were empty, while at least 120 transfers waited. The oracle failed it for "transfers move".

**The cause.** Two things that were known meet here.

1. Validators with 34% had voted to skip two windows ahead, whose leader they could not hear. A liar with 19% was silent, and 11% had lost its disk. So only 36% could vote for those eight blocks, and each took a round of fallback votes.
   The others should have [joined in skipping them](bug-41-late-outcomes.md). But this seed has collectors, under which a validator counts as gone only after a long silence. When it mattered, the leader still counted the liar and the lost disk, and so 66%.
2. The last final block was 170 slots back, and [blocks must be empty](../unsettled-blocks.md) beyond 64. So no transfer could be paid until a block of the third window was final.

The oracle takes a block that has to be empty for one with room, [which errs on the strict side](bug-43-expired-or-waiting.md#transfers-that-waited). The three seconds are real.

**Seed 2801974** shows the same on `a947bfe`, and on `15cec84`, before the fixes of bugs 104 and 106. It has collectors too, and the last final block was 65 slots before the first new one. 39% had voted to skip two windows. The others still counted a silent liar with 12% and a lost disk with 11%, and so 61%.
Nothing was final until 2.6 s after the heal, and ten blocks were empty.

**No fix was tried.** Counting the unheard as gone under collectors is what [gave up windows that could be notarized](bug-41-late-outcomes.md). Without collectors the seed passes, but that also shifts its run.
None of 100 other draws of its leaders and delays failed in this way. Three showed [bug 107](bug-107-slot-left-behind.md).

**The test** first played the seed, and stopped failing when other changes shifted its run. [It now scripts the cause](../../testing/sim/src/attacks/empty_after_a_partition.rs), with the seed's stakes and three windows that 34% have voted to skip.
It is expected to fail, and all twelve seeds do: four for "transfers move", and eight for "two seconds". Without collectors all twelve pass.

The script showed that **the same cause breaks promise 4:** a slot in those windows waits over 2 s for its outcome, though every leader there is honest and voting. A run ends at the oracle's first complaint.

Distance decides it. With places drawn at random none of twelve seeds failed, though the two that we traced took their rounds of fallback votes. Eight fixed layouts failed in three to eight seeds of eight.
The test has one of the worst, in which the larger skipper is 150 ms from both leaders.
