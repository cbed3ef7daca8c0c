# 822. A digest carried trust to a reader without the trusted hash

TypeScript's `readEpochs` does not check again a change that its chain knows. If the chain knew it only by a trusted hash, a second call with no hash still gave a digest of the whole file, as if every signature had passed. With that digest a new chain took forged signatures, or a succession, with no hash at all. That broke D775. A model that tested the digest, and wrote none of it, found it by reading.

The harm was small, since the reader had once trusted those very changes. But a hash that was given by mistake could not be taken back. The program's cache never had this fault.

**The fix.** Epochs that a trusted hash has let through are noted, and a digest ends before the first that its own hash does not cover. The tests of the digest and of a succession each failed without it.
