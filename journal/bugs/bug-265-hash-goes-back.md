# 265. `onEpoch` moved the saved hash back

**How it showed.** After a restart, a look-up of an old receipt made TypeScript hand over the hash of epoch 1 in place of that of epoch 3. A model that tested the clients, and wrote none of them, found it.

**The cause.** The count of begun epochs started at 0, whatever the trusted hash was.

**The fix.** `onEpoch` is not called for an epoch before the trusted one. Rust's file already only grew.

**The test.** "a proof of an earlier epoch does not move the kept hash back" failed before.

**The cost.** None.

**Tested again.** A second model found that a second client of one chain moved the hash back, for each client knew only its own progress. The latest kept epoch now goes with the chain. "a second client of one chain does not move the kept hash back" failed before.
