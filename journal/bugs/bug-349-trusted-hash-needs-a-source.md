# 349. With a trusted hash and no source in reach, a validator never started

**Found** by a model that followed the guides, and wrote none of the code.

**How it showed.** After a lost machine, the guide says to set `trusted_hash` if no source may be in reach. The validator then opened no port, though all its peers were up. A mistyped hash gave the same silence.

**Cause.** Only sources could bring the epochs up to the hash, and a start waited for that.

**The fix.** The validator starts, and neither votes nor serves until it knows that epoch. Meanwhile it hears only what peers say of epochs, and its status has `lacks_trusted_epoch`.
A change's hash covers that of the epoch before. So it fetches the changes from the trusted one downwards, and keeps only their hashes. Then it takes them in the usual way, and bans a peer that proves another. Its sources are held to the hash too.

**Options that lost.** To take changes as they come, and compare at the end, lets a retired key put a forged one in the log first. To keep a chain apart for each peer lets a liar fill memory with one that never ends.

**The tests.** `a_trusted_hash_needs_no_source_even_beside_a_forged_change` runs real processes, and fails without the fix.

**What it cost.** Such a start fetches each change twice. A mistyped hash with no sources was refused at the start, and now shows in the status. `init` no longer checks the hash of a key that it already knows.

**What is left.** A key that is in no known epoch has no peers, and still waits for a source.
