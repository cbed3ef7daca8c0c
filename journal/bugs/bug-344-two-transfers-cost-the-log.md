# 344. Two damaged transfers cost a validator its log

**How it showed.** A validator that had dropped blocks got one flipped bit in each checkpoint's replay window. It never voted again, and a chain that needed it stopped for good. It was found by a model that tested the store, and wrote none of it.

**The cause.** The file with its fence had been removed, so only the checkpoints had that. A start discards a checkpoint whose ledger it cannot restore, and the fence went with them.

**The fix.** Each checkpoint also writes one entry to the log, with the fence and all that is signed from its slot on. A start uses it only if nothing earlier vouches for the log. Earlier releases pass over it.

**What else was tried or weighed.** Writing an ordinary fence again would raise it for every start, and one from an older checkpoint could then not vote where its log is whole. Keeping the discarded checkpoints would not mend 345.

**The test.** `a_log_vouches_for_its_votes_though_no_checkpoint_can_be_used` fails without it.

**The cost.** A few kilobytes at each checkpoint. None is written while the fence is of an earlier epoch than the tip, or if it would pass 4 MiB.
