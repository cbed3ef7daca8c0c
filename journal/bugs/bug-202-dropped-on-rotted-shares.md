# 202. Every whole copy was dropped on the word of rotted shares

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** One bit of each old share flipped, and then five disks ran short. All five validators dropped their sound blocks, and up to 11 of 15 blocks with receipts were gone for good.

**Cause.** A word in a roll call went by a label and a file's size. Surplus shares had the same fault: they were deleted on a hand-over that could be long past.

**The fix.** One rule, `Library::is_replaced`, now guards the log's blocks, rescued blocks and surplus shares. Once the roll call shows 80%, the validator asks for an audit. Each holder reads its label and every cell, and only then answers. The validator's own share must pass too.
An answer serves for one copy, and for a minute at most. The trial that gathered the stripes of rescued blocks is gone.

**Tests.** `whole_blocks_do_not_go_on_the_word_of_shares_that_have_rotted_unread`, `shares_that_were_read_when_others_dropped_their_blocks_are_read_again_for_the_last_copy` and `surplus_shares_are_not_deleted_on_the_word_of_shares_that_have_rotted_unread`. Each lost block 1 before.

**What it cost.** Two messages, and a round trip more for each volume. A holder reads its share once for each group that asks at the same time: with equal stakes, at most 2.7 times the history. The limit is 64 MB/s, which a liar can use up on the spare time of a disk, and it does not yield to live blocks.
By arithmetic, 80% keeps up among 1,200 with stakes by the square root of rank, at full load, each dropping another volume, but only just. That was not measured.

**Not chosen.** Reading only our own share misses rot at the other four. Gathering every stripe before a drop would double each validator's traffic, and show only 40%. To remember a reading would let the last copy go on one that was made for the first.

**A wrong guess.** Answers at first lived as long as their roll. An older test then showed restored blocks going on the audit that had let the log's copy go a second before.

**Found later,** by a model that tested this fix and wrote none of it. Audits read the cache of the kernel, so rot on the device passed. Our guess that old shares had left it was wrong. Each reading now evicts its file first. Leavers were also released on any reading since the start, so a hand-over now reads every share again, which delays their release by as long as the check after a start. Tests: `…_sound_only_in_the_kernels_cache`, `a_leaver_with_the_last_whole_copies_…`.

**The fix stopped all dropping in a mixed chain,** as the same model showed. Version 0.2.0 ignores an audit, so an upgraded validator dropped nothing until 80% had upgraded, and said "Healthy". We had filed that as a cost.
We then had it fetch and check every cell of those who answer no audit. **That lost blocks, and we undid it.** Another tester flipped bits on the old peers' devices. They sent sound cells from their kernels' caches, the last whole copy went, and 3 of 3 blocks with receipts were gone. We had seen that gap, and had guessed it too narrow to matter.
Nothing makes 0.2.0 read its device. To drop only while others hold the blocks whole gains nothing either, for those drop theirs on no reading at all. So the blocks stay, the status has `dropping_waits_at_percent`, and [a full disk is no crash](bug-224-hung-and-full-disks.md).
Test: `the_last_copy_stays_beside_peers_that_answer_no_audit_…`. `blocks_are_dropped_while_most_peers_are_yet_to_be_upgraded` is expected to fail.

**What is left.** A surplus share that is kept serves only its holder's answers.
