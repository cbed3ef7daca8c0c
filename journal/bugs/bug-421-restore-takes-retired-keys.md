# 421. `restore` put forged blocks in the place of lost ones

**Found** on `0d26b7ed` by a model that tested the release, and wrote none of it.

**How it showed.** Three validators had lost their shares of 24 blocks. One restored them from a follower of a retired key, and all three made their shares from those. A paid transfer was then "expired".

**Cause.** `restore`, remnants and outlines went by certificates alone, which any past committee can make.

**The fix** is [the one door](../the-one-door.md). A retired committee's block is taken only if the validator knows its hash: from its own disk, from a path to the root of history, or from headers that `restore` first shows it from the top down. Peers check the same link before they remake a share.

**The tests** are `restore_takes_lost_blocks_from_a_follower_and_none_from_a_retired_key`, and those in `crates/archive/tests/archive/retired.rs`.

**What it cost.** The source must have every header from the lost block up to one that the validator has, or up to a committee that has not retired.
