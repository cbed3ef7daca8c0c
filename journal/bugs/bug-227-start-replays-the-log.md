# 227. A start with no checkpoint replays the whole log

**Found** on `3bd97c64` by a model that read the journal's open ends. **It is open,** and no fix was tried in code.

**Cause.** Without a checkpoint the ledger comes only from the genesis, and the last fence and votes only from a scan of all the log. The start ends, and is right, but takes time in step with the log.

**Why it was left.** To stop early and take a snapshot would give up a sound log's fence, and would halt the chain for good if all had lost their checkpoints. Keeping older checkpoints does not help when all are lost, and the oldest keeps the log from giving room back.
The fix to try is to replay in the background while a snapshot is sought, and to go on with whichever ends first.

**Test.** `a_start_that_has_lost_its_checkpoints_does_not_replay_the_whole_log` is expected to fail.
