# 1246. Peers that could not name their adopted shards counted as having none

**Fixed. Found** by a model that tested the fix of [1167](bug-1167-whole-while-a-further-peer-is-silent.md), and wrote none of it.

**How it showed.** Stakes were 30, 22, 18 and 30. The last was excused, and the two in the middle ran 0.4.0. The first started with an old copy of `shares/`, while the excused one answered for 15 s without its shards. All that ran said "whole". Then the two lost their shares, which is 40%, and 9 of 9 blocks with receipts were gone.

**Cause.** 0.4.0 answers the [census](../../crates/archive/src/census.rs), but does not say for which volumes it has adopted. Such a peer counted for every volume only while under 80% was heard. With the excused one back, all were heard, so it counted as a witness that nobody had adopted. So did a peer of this release that was still reading its labels, if such peers had under a fifth.

**Fix.** A peer that has not told always counts for every volume, and refutes none. The roll call then decides, in which 0.4.0 does name its extra shards. Only peers that have told make a volume sure, so nobody adopts on this alone.

**Cost.** While a fifth of the stake runs 0.4.0, an upgraded validator calls the roll of every dropped volume before it says "whole". It votes and drops meanwhile. Among 1,200 it calls one roll at a time, so on a long history it is not whole until over four fifths are upgraded. The poll is repeated each minute, and then settles the rest at once. That is by reading: it was run only among four.

**Tests,** in [`absences.rs`](../../crates/archive/tests/archive/absences.rs): `…_among_peers_that_name_none_though_the_excused_is_back` and `…_is_still_reading_its_labels` fail without the fix. `an_upgrade_in_turn_leaves_each_whole_without_adopting_and_dropping_goes_on` passes with and without it.
