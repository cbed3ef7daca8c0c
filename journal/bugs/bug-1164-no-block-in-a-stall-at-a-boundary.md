# 1164. In a stall at a boundary, a member with the new trusted hash gives no block

**Found** by a model that tried to break the fix of 1008, and wrote none of the code. Release 0.4.0 gave the blocks.

**How it showed.** The chain waited at a boundary for a late newcomer. A founder restarted with the new epoch's `trusted_hash`, and said `catching_up` of every block and receipt.

**The cause** is that fix. A member whose log ends in a retired epoch gives nothing until it serves, for retired keys may have forged that log. In a stall it cannot serve.

**Open.** A log that ends at the boundary proves nothing, as [1152](bug-1152-true-blocks-set-aside.md) showed. We tied it on the word of 20% of the new committee, and undid that, for [a misled peer vouched for a forgery](bug-1235-a-misled-peer-vouched-for-a-forged-log.md). It is [a patch](../patches/vouched-tip.patch).

We had also meant to believe the blocks up to the announcement. But a trusted hash covers the change, and not the header that announces it, so only protocol 3's root of history ties those. And a search for a transfer reads up to the tip, so each read would need a bound of its own. That was not built.

**The test** is `a_member_with_the_next_epochs_hash_gives_its_blocks_in_a_stall_at_the_boundary`, an expected failure.
