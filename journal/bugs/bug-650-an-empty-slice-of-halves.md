# 650. An empty slice of halves was valid under the older protocols

**Found** by a model that tested half signatures, and wrote none of them.

**How it showed.** A slice whose count is 2³¹ has the bit for halves, and no transfers. Release 0.3.0 calls it malformed, and voids the block. This release took it for an empty slice of whole signatures, under every protocol.
So during an upgrade a lying leader could have upgraded validators vote for a block that the others vote to skip. Nothing could fork, for the block itself is valid, and the others would fetch it. But the two releases judged the same bytes differently.

**The cause.** A slice counted as halved if it had an aggregate, and an empty one has none.

**The fix.** The bit needs at least one transfer. No honest leader sets it otherwise.

**The test.** `the_bit_for_halves_is_refused_with_no_transfers`.
