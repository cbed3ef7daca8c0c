# 100. A damaged transfer made a sound log pass for a copy

The anchor now has a checksum of the frames' heads too, which mends what stays open here.

**How it showed.** An independent tester of the core killed a validator of 25% while 19% was down, and flipped a bit of a transfer in the last 4 KiB of its log. It said that its folder was a copy, and revoked that log for good. The chain stood until the other came back.

**The cause.** The anchor holds a checksum of the log's last 4 KiB. Any difference was taken for another log.

**The fix.** If all that is damaged there is a block's transfers, the checksum says nothing, as when those bytes cannot be read. The log keeps its fence, and its operator can confirm it.
A first try took any damaged frame so. An older test showed that this let a log keep its fence though it had lost a vote.

**The tests.** `a_damaged_transfer_at_the_end_does_not_make_a_log_a_copy` failed before. `nor_does_it_hide_a_damaged_vote` guards the other side.

**The cost.** An old copy that has grown exactly as long as the log, and is damaged just there, is not found to be old. It is still not vouched for.

**Attacked.** Another tester tried it on real processes, and it held for transfers.

## A block's entries

A third tester flipped a bit in the entry of a block, or in the one that makes it final. On an idle chain those were 26% to 45% of the last 4 KiB. The log was revoked as before, and `confirm` was refused.
The fix had spared only transfers, though a frame's sound head shows just as well that such an entry is no pledge. Now any damaged body that is no pledge is treated so, as it is everywhere else in the log.
`nor_does_a_damaged_entry_of_a_block` failed before. The cost is the same, for more kinds of frame.

## What stays open

Such a log is not anchored, so in a stall it waits for `tidewater confirm`. A checksum of the frames' heads alone would close that. But the anchor has no room for a second one, and a change of the first would make every log a copy at the upgrade.
`a_damaged_transfer_at_the_end_leaves_a_log_anchored` is expected to fail.
