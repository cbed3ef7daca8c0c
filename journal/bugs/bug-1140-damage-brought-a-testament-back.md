# 1140. Damage brought a revoked testament back

A validator revoked its testament, passed a fence and voted on. One bit then flipped in the revocation's record. It refused to start, and `testament` handed out the revoked one. The succession that was made with it went on below a receipted block, and the chain stood for good. It was found by a model that tried to break the fix of 1001, and wrote none of the code. No release had it.

**The cause,** also of [1141](bug-1141-damage-hid-an-intent.md) and [1142](bug-1142-damage-lifted-a-dispute.md). [That fix](bug-1001-a-backup-undid-a-testament.md) moved the restrictions into the log, where each was written once. A fence makes up for votes that damage hides, and was taken to make up for a hidden restriction too.

**The fix.** `spare-restrictions` holds all of them, with the log's end, and is synced before the log gets a change. A start takes it, applies what the log has from that end on, and mends whichever copy differs. If the log has a hole and the spare is damaged too, or is missing though the log shows a restriction, the store refuses to open. The log still shows a backup to be old. Three rules for holes, unread pages and unjudged tails went.
Besides, `succeed` takes no succession below the folder's own last final block.

**What was considered, and not built.**

- Repeating them in the log after each fence and beside each summary, as the finder proposed. A dispute is the log's last record, so no fence follows it, and a copy beside it shares its sector.
- Taking each later hole for a possible dispute. Any damaged vote would then have needed an operator.

**What is left.** A spare that is deleted or rolled back, together with damage that hides the same change in the log, is not seen. That is like a lost disk.

**The cost** is one small file and two more syncs for each testament, intent, withdrawal or dispute, and one read at a start. Blocks and votes pay nothing, and a key that was never restricted has no such file.

**The tests** are in `crates/store/tests/store/restrictions.rs`. They flip a bit in the head and the body of each kind of record, fail each sector, cut the log, and damage the spare, alone and with the log. `a_survivor_takes_no_succession_below_its_own_last_final_block` tests the program.
