# 423. One small member passed a retired key's blocks to a validator that knew better

**Found** on `0d26b7ed` by a model that tested the release, and wrote none of it.

**How it showed.** A member with 15% lied along with the retired key, while the sleeper's honest peers were cut off for three seconds. The sleeper finalized eleven forged blocks, and served them after a restart.

**Cause.** Messages were judged by their sender, and not by whose signatures they carried. The same hole let a member pass on a forged snapshot, or a forged end of the epoch.

**The fix** is [the one door](../the-one-door.md), in `crates/validator/src/door.rs`.

**The tests** are in `testing/sim/src/attacks/retired_keys.rs`.
