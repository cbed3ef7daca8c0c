# 415. A validator went on though it could not make its anchor's tally

**Who found it.** A model that tested [the tally](../the-anchors-tally.md) on real processes, and wrote none of it.

**How it showed.** The anchors' file system was full, or out of inodes. Validators that had upgraded from 0.2.0 voted with no tally and no warning, and three of four forked the chain after a plain `cp` of data and anchor. And one that came back with an empty disk had its sound anchor called an old copy at its next start. That half came with the fix of 403 to 405.

**The cause.** A name that could not be made was passed over, on the belief that an anchor is sound without a tally.

**The fix.** It is an error, as a failed write of the anchor is. Only a folder that has been deleted is passed over, for the anchor went with it.

**The test.** `a_validator_that_cannot_make_its_tally_does_not_start_and_loses_nothing`.

**The cost.** A validator does not start, or stops, if it can make no folder beside its anchor. 0.2.0 needed only the file.
