# 1003. After a leap to a snapshot, a validator gave false balances

**Found** by a model that tested the validator's core on real processes, and wrote none of it.

**How it showed.** With a short replay window, a validator fell behind, and leapt while it was executing later blocks. It then gave other balances than a replay of the chain, and said that it was healthy.

**The cause.** A leap gave the ledger new hash keys. Drafts that were open had tables filled under the old ones, so look-ups missed and changes were lost. It went unnoticed because a snapshot was compared only with a certificate that came while it was the latest.

**The fix.** A leap cannot be told from finalizing the blocks between. The ledger keeps its keys, and the executed blocks that descend from the new tip. `Held::undo_executions` and the leap's seed are deleted. `Ledger::run` and `insert` assert that a draft is this ledger's, and `insert` that it fits its block, where it used to drop a misfit in silence.

To drop the drafts instead, as the finder proposed, would have had a leader try its later slices without its earlier ones.

The last 16 snapshots are compared with the last 16 certificates, whichever comes first. A validator whose snapshot got no certificate asks two peers for their latest.

**What it costs.** Two messages for each snapshot that stays uncertified. A ledger that is wrong already stays so, and stops at its next comparison.

**The tests** are `a_leap_cannot_be_told_from_finalizing_the_blocks_between_though_a_draft_is_open`, on 100 seeds, and the two `a_wrong_ledger_is_found_out_…`. All failed before.
