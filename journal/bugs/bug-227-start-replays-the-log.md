# 227. A start with no checkpoint replays the whole log

**Found** on `3bd97c64` by a model that read the journal's open ends. **It is partly fixed.**

**Cause.** Without a checkpoint the ledger comes only from the genesis, and the last fence and votes only from a scan of all the log. The start ends, and is right, but takes time in step with the log.

**The fix.** A validator saves a certified snapshot for its peers. A start without a checkpoint now takes its ledger from that, if the log has the snapshot's block and replay window, and every change up to it is known. So it reads and executes no older transfer.

**Still open.** It still reads every other record of the log, for the fence and the votes must come from there. That is a few small reads for each block. A follower has no such snapshot, and replays all.
To stop early and sync from peers would give up a sound log's fence, and would halt the chain for good if all had lost their checkpoints. To begin the scan at the log's last summary of votes might do, but we did not risk a change to what a start vouches for.

**Tests.** Those of [saved_snapshot.rs](../../crates/store/tests/store/saved_snapshot.rs). `a_start_that_has_lost_its_checkpoints_does_not_replay_the_whole_log`, which has no snapshot, is expected to fail.
