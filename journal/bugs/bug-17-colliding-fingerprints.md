# 17. A transfer's fate could depend on whether its parent was final yet

**Found** on `136a673` by an independent attacker of restarts and votes.

**How it showed.** Only in a test, which makes an id up. A sender who spends 2^64 hashes can give two transfers of its own one fingerprint, the first half of an id. If their expiries differed,
the second was refused where the first's block was not final yet, and paid where it was. Honest validators would then make different blocks from one leader's slices.

**Cause.** The ledger looked for a replay by fingerprint and expiry among final blocks, but by the fingerprint alone among those that were not final.

**The fix.** Both look by fingerprint and expiry. The other users of fingerprints were read for the same fault, and have none: a snapshot keeps each with its expiry, a register may list one twice,
and a client that finds one in a register reads the block.

**Test.** The ledger's [`fingerprints`](../../crates/ledger/tests/fingerprints.rs), which is also the first reproduction. It fails without the fix.

**What it cost.** An entry for a transfer in a block that is not final takes 32 bytes, where it took 16. The time was not measured. No format changes.

**Attacked,** by reading only. A draft, the blocks that are not final, and the replay window now use one key, and nothing else decides a transfer by its fingerprint.
