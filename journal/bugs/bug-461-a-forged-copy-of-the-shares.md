# 461. A validator served a forged copy of `shares/`

**Found** on `0d26b7ed`, from a lead of a model that tested the release.

**How it showed.** A member's files of two volumes were replaced by those of a chain that retired keys had made. It gave their headers and certificates as proofs.

**Cause.** A file was checked only against its own checksum and its own root.

**The fix.** At a start, and whenever the volume above is made, a retired committee's file must end with the parent of the next block. One that does not counts as damaged, with all that lead to it. They are made again from peers, or by `restore`.
Nothing is deleted, and files below the fork count again as soon as a true volume is made above them. That also mends a folder that [421](bug-421-restore-takes-retired-keys.md) has spoilt.

**The test** is `a_forged_copy_of_the_shares_is_not_served_and_is_made_again`.

**What is left.** A validator that lacks both the block above a forged run and those hashes in its tree of history cannot tell. And a file with true headers can have [a false index](bug-462-leavers-can-spoil-an-index.md).
