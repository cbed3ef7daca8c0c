# 228. Restored blocks lack their one-round certificate

**Found** on `3bd97c64` by the lab's checker, in the scenario `restore`. **It is open,** and no fix was tried.

**Cause.** A block is often final in two rounds just before its one-round certificate forms. A validator adds that to its log, but a follower keeps the first proof that it got. Once every catalogue is lost, nobody has the better one. The blocks are still proven final.

**The fix to try.** A follower asks its sources again, a few slots later, for the proof of each block that lacks one, and logs it as an upgrade.

**Test.** `a_one_round_certificate_that_comes_after_its_block_is_kept` is expected to fail.
