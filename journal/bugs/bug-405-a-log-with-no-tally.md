# 405. The anchor of a log that the tally had never seen vouched after `cp`

**Found** by a model that tested the core, and wrote none of it.

**How it showed.** Data and anchor were backed up under 0.2.0. The disks were lost, and the validators came back on this release. When both were later copied back, the old logs resumed, and forked the chain.

**The cause.** Only a name of the same log counted, and 0.2.0 had made none.

**The fix.** A start names the log that it finds, and [a tally](../the-anchors-tally.md) that has only other logs of the same file belies the anchor.

**The test.** `an_anchor_that_is_put_back_to_a_log_which_had_no_tally_vouches_for_nothing`.

**The cost.** If the way back to 0.2.0 is taken without removing the tally, and a disk is lost there, the next upgrade needs a fence or `confirm`. We had once chosen the other way, but the two cases leave the same files.
