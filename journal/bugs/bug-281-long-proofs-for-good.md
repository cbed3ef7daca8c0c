# 281. A liar could lengthen a follower's proofs for good

**How it showed.** A source proved each of 50 blocks through the last. The follower gave those long proofs ever after, also once it had only an honest source. It was found by a model that read the follower, and wrote none of it.

**The cause.** Other sources had one slot to do better. A block that was then stored without certificates of its own never got any.

**The fix.** The follower looks at every sixteenth proof, as blocks come and again after each start. Where one is long it asks its sources for the certificates of each block that it passes, and stops where none has any.

**What else was tried or weighed.** To ask only when a long proof is read would cost less, but most receipts are read once.

**The test.** `a_liar_cannot_lengthen_…` was an expected failure. It now waits for the sweep, and checks three blocks.

**The cost.** Fifty small reads a second after a start, for under five minutes for each day of blocks. A long proof is given until the sweep comes, and until the next start if no source had better then. The other parts of this bug, which are between validators, stay open.
