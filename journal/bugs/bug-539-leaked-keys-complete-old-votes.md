# 539. A few leaked keys can complete the honest votes for a skipped block

**Open. Found** by a model that tested the validator's door, and wrote none of it. It is an argument and a test of the rule. Nobody has run it on real processes.

**How it shows.** A block gets honest notar votes, and is skipped all the same. Later, keys that have left add theirs, and the sum is a one-round certificate. The block must be one that a leader really proposed, but a Byzantine leader can arrange that, and put a payment in it that it then leaves unfunded.

**The cause.** We call a committee retired once hostile keys could hold 60% of it, for then they can certify anything by themselves. That reasoning forgot the honest votes that are on record. Alpenglow is safe only while under 20% is hostile, and each key that leaves adds to the liars' fifth.
0.3.0 passed such a receipt offline too. But online it put every block of a replaced committee to its other nodes, so there this is a regression.

**The options.**

| | |
|---|---|
| Retire a committee at any change of a key or a stake | Sound, and one rule fewer. But today a retirement costs a sleeper a snapshot sync, a reader with one node its receipts until the boundary, and every saved receipt a renewal. Each admission would cost that. |
| Ask for a path wherever a root of history covers the block, and keep 60% for the blocks above the latest root | Online it costs a request, and leaves only the blocks between the latest announcement and its boundary. Offline every old receipt would need one renewal, which then holds for good. |
| Have the first block of each epoch commit to the history up to the boundary | With the option above it closes the rest, and ends ties by headers under protocol 3. It changes a header. |

The second and third together look right. Neither is built.

`one_leaked_key_cannot_make_the_honest_votes_for_a_skipped_block_a_proof` is expected to fail.
