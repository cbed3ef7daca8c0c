# 259. Retired keys proved a paid transfer expired

**How it showed.** A transfer was paid just before a boundary, and expired after it. A node with the retired keys made the program say "sign a new one", in spite of a trusted hash. A model that tested the clients, and wrote none of them, found it.

**The cause.** The excerpts were tied by hash to the new committee's block, and listed the transfer. The client then fetched that block by its height, and took any that was certified.

**The fix.** The fetched block must have the id that the walk has reached. Rust's stream of blocks, which large batches read, requires each block to name the one before. TypeScript's batches walk down by parents.

**The test.** `a_certified_block_that_is_no_ancestor_of_the_last_proves_no_expiry`, its TypeScript twin, and `a_stream_of_blocks_does_not_pass_from_a_forged_block_to_a_true_one` failed before.

**The cost.** A stream that has given a forged block fails from then on.

**Tested again.** One second of `busy` at the honest nodes still gave a false expiry. [Bug 264](bug-264-retired-keys-forge.md#the-fix-tested-again) has the cause and the fix.
