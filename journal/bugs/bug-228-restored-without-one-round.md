# 228. Restored blocks lack their one-round certificate

**Found** on `3bd97c64` by the lab's checker, in the scenario `restore`.

**Cause.** A block is often final in two rounds just before its one-round certificate forms. A validator adds that to its log, but a follower kept the first proof that it got. Once every catalogue is lost, nobody has the better one. The blocks are still proven final.

**The fix.** For each new block without that certificate, a follower asks its sources again two blocks later, and once more after 68, when no validator can still get one. It logs what it finds as an upgrade. A start looks at its last 68 blocks.

**Test.** `a_one_round_certificate_that_comes_after_its_block_is_kept`. As an expected failure it looked once, at once. It now waits for the certificate, and also looks after a restart.

**What it cost.** While under 80% votes, each source is asked twice more for the proof of each block. Each certificate that is found takes a sync. Older blocks keep the proofs that they have.
