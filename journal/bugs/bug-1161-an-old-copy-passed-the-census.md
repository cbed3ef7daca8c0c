# 1161. An old copy of the shares passed the census while a peer was paused

**Open. Found** by a model that tried to break the fix of [1005](bug-1005-whole-without-adopted-shards.md), and wrote none of the code.

**How it showed.** Stakes of 30, 22 and 18 ran, and 30 was excused. The first put back a copy of `shares/` from before the adoption, and started while the second was paused for 15 s. All said "whole". Then the other 40% lost their shares, and 9 of 9 blocks were lost.

**Cause.** The poll ends when 47% has been heard, the asker included, but a volume is suspected only if peers with 20% name it. Here 48% was heard and 18% named them. The silent counted as naming nothing, and the verdict stood until the next start.

**No fix has been tried.**

**The test,** `an_old_copy_of_the_shares_gets_its_adopted_shards_…` in [`known_issues.rs`](../../crates/archive/tests/archive/known_issues.rs), is expected to fail.
