# 201. Restored validators forgot a final change, and forked the chain

**Found** on `3bd97c64` by a model that tested the anchors, and wrote none of the code.

**How it showed.** Validators with 60% unpacked a backup over their folders during an activation delay. The log had a newer file by then, so its end stayed as it was, and the anchor vouched for it. They made final blocks beyond the boundary, and the same money got two verified receipts.

**Cause.** Only the file `epochs` knew of the change, and nothing tied that to the log.

**The fix.**

- Each record of epochs is now also an entry of the log, and all are in each checkpoint. A start takes all that any of the four places has, so the three know the change with no peer's help.
- A start's ledger takes no block whose epoch or change is unknown. That covers a log of 0.2.0, and damage to the new entry. The chain ends before the block, and the change is fetched as in any catching up.
- A checkpoint of 0.2.0 may lie beyond such a block. So the headers of an activation delay below it are read, and it is passed over if one announces an unknown change.
- After a leap those headers are not there. Then the validator asks its peers, and neither votes nor serves until it has the change, or peers that vote and are level with it know of none. They must have 20%, and 60% with it. Later checkpoints carry the doubt for an activation delay.

**What the first fix got wrong.** In that last case it only took the anchor's word away, and had peers volunteer the change at a hello. A second model, which tested the fix, forked a half upgraded chain, for peers of 0.2.0 volunteer nothing. It also made a plain upgrade wait for `confirm`.
`one_that_may_have_forgotten_a_change_neither_votes_nor_serves_until_voting_peers_know_of_none` covers both. And a folder without both files was still set aside, though its log had the changes.

**Options that lost.** Only the epoch's hash in the log would notice the loss, but if all restore, nobody could give the proof. The hash in the anchor would be gone with a reboot, and a follower has none.

**The tests** are in `crates/store/tests/store/mixed_ages.rs`. All fail without the fix.

**What it cost.** A checkpoint grows by the file of epochs, about 600 bytes for each small change. The format stays 7: the entry is no pledge, so 0.2.0 passes over it, and it ignores what follows a checkpoint's balances.
A start from a checkpoint of 0.2.0 reads up to 1,200 rows more. If it lacks those rows, it waits for two rounds of questions, or for `confirm` if too few others vote.

**What is left.** If every validator has a folder of 0.2.0 with both files old, nobody has the change, and the chain stops before its block. A block holds only the hash, so no rule can bring the change back. On real processes, a follower under `sources` at one validator ended the halt.
In that last case an operator who confirms a restored folder is believed, as for any backup. Nor is there any such doubt if the label says that the chain has had no change, or every upgrade from 0.1.0 could need `confirm`. To slip through there, a restore must bring back the old label, delete both files of epochs, and leave the new log. And if a passed-over checkpoint was the only one that the log reaches back to, the validator lacks its log until its next fence, or its next start after the change is fetched.

**What a third model found.** Changes that 0.2.0 had learned were not in the log, so such a folder still gave up its log if both files of epochs were damaged. A start now logs whatever only the files have.
And the peers' answer was kept only in memory, so validators that had been in doubt waited for each other after a restart of all. It is now an entry of the log, which 0.2.0 passes over. An operator's `confirm` is not logged.
`changes_that_0_2_0_has_learned_outlast_…` and `a_folder_of_0_2_0_says_if_it_may_have_leapt_…` fail without these.

If over 40% are in doubt at their very first start, they still wait for `confirm`. To count each other's word would let the restored 60% of the first case agree that there is no change.
To believe just a fifth that runs this release would rest on one honest peer, whose ledger may lag. To fetch the headers of the whole delay would prove it, but peers that leapt too do not have them. Neither was built, and `validators_that_may_all_have_forgotten_…` is expected to fail.
