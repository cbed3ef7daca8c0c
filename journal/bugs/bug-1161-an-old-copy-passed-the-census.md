# 1161. An old copy of the shares passed the census while a peer was paused

**Fixed. Found** by a model that tried to break the fix of [1005](bug-1005-whole-without-adopted-shards.md), and wrote none of the code.

**How it showed.** Stakes of 30, 22 and 18 ran, and 30 was excused. The first put back a copy of `shares/` from before the adoption, and started while the second was paused for 15 s. All said "whole". Then the other 40% lost their shares, and 9 of 9 blocks were lost.

**Cause.** The poll ends when 47% has been heard, the asker included, but a volume is suspected only if peers with 20% name it. Here 48% was heard and 18% named them. The silent counted as naming nothing, and the verdict stood until the next start.

**Fix.** What a poll or a roll call decides with under 80% heard is provisional. The validator keeps asking the silent, and when one speaks it counts those volumes again. Each peer can cause that once for each start, so a liar cannot keep a validator from being whole.

**Cost,** not measured: one small question to each silent peer in each round. When one returns, the validator is "not whole" for a second, or eight if over a fifth is still silent.

**What is left,** by reading. The validator still says "whole" for as long as that peer stays silent, when over a third of the stake is away. A peer that has returned once causes no further count until the next start, and the list is forgotten at a retirement or a leap. That became [bug 1167](bug-1167-whole-while-a-further-peer-is-silent.md).

**The test,** `an_old_copy_of_the_shares_gets_its_adopted_shards_…` in [`absences.rs`](../../crates/archive/tests/archive/absences.rs), fails without the fix.
