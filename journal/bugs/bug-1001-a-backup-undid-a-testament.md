# 1001. A restored backup undid a testament

A survivor restored a backup that it had made in the stall, and voted again in the epoch that it had closed. When the lost came back, both chains moved, and the whole supply was paid twice with nobody lying. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** The anchor marks the log's end, and was read as vouching for the folder. A testament, the intents and a dispute were files beside the log, and in a stall the log stands still. A model that reviewed the design named three more cases:

- After a reboot, `testament` signed from any backup, with no word from the operator.
- A backup from a stall brought a withdrawn intent back, and lost a dispute.
- A start looked only for the testament of the *latest* epoch, so any later announcement opened the closed one again.

**The fix.** Whatever restricts a key is a `Restriction`: a pledge in the log, synced before it is acknowledged, and carried by checkpoints. Writing one moves the anchor, and never makes it vouch for more than before. An older release takes the record for damage, and so does not vote on that log's word.
`testament` needs the anchor or `--confirm`. A start refuses while any testament's epoch could still be voted in. `testament --revoke` takes the place of deleting the file. A start moves the files of 0.4.0 into the log.

**Where it differs from the review's plan.**

- The log holds the intents, not their hash. With a file too, a crash between the two writes would have lost intents that had been acknowledged.
- Intents are still dropped when no anchor vouches, for the log may then be a backup. The first version dropped only those that it could read, so one on a bad page came back with the page.
- A restriction does not mark the anchor as having voted, and does not move it for a log without a fence. A new machine that noted a dispute would otherwise have seemed to have voted just now, and its next start would have compared no histories.

**What is left.** A backup that is restored after a reboot, and then confirmed, still undoes a testament, as it undoes votes (L5). A folder that 0.4.0 closed is safe from its backups only once this release has opened it.

Damage to the log could then lose or undo a restriction, which is [bug 1140](bug-1140-damage-brought-a-testament-back.md).

**The cost** is one sync of the log for each such command, in place of a file's two.

**The tests** are in `crates/cli/tests/program/committee/restrictions.rs` and `crates/store/tests/store/restrictions.rs`.
