# 420. The archive fed a retired key's blocks to a validator that knew better

**Found** on `0d26b7ed` by a model that tested the release, and wrote none of it.

**How it showed.** A sleeper came back with its disk, the present `trusted_hash` and honest sources. A retired key that was nearer than its honest peers had dropped its forged blocks, and offered their shares. The sleeper finalized ten of them, and served them for good.

**Cause.** The archivist took the present epoch from the validator's own tip, so the retired committee's word counted at once. Blocks that it fed were not judged again.

**The fix** is [the one door](../the-one-door.md). A catalogue that only a retired committee vouches for passes only if its last block is the parent of one that has passed.

**The tests** are `the_archive_feeds_a_sleeper_no_block_on_a_retired_committees_word` and `leavers_hand_over_only_the_volumes_that_hashes_tie_to_the_present`.
