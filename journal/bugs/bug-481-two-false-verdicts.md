# 481. The judge took kept blocks for dropped, and a dry run for a payout

**Found** in [the checks of 0.3.0](../checks-of-0.3.0.md#three-verdicts), where the model that had led the fixes read the records and left the judge alone. Both faults are the judge's.

## D34

**How it showed.** In `chaos@482958` a validator with a damaged log synced from a snapshot while over a fifth was away. Its `tidewater_first_whole_height` rose past blocks that it had had.

**Is it a drop?** No. That gauge is the start of the log's last unbroken run. `Log::leap` records the earlier blocks as left behind, also those beyond the damage, and only the archive's rule of 80% drops them. `the_blocks_before_a_leap_stay_until_they_are_dropped` and `a_leap_keeps_the_blocks_that_its_start_could_not_reach` read them back.
A new run of that seed met the case again. The validator synced from height 72, and still had blocks 1 to 71. On that one record the old judge says "dropped block 71", and the new one finds no fault in 35 cases.

**The fix.** Nothing outside could tell a leap that keeps them from one that does not, so the validator now shows how many it has kept, and the first. The judge excuses a leap only if those reach the highest block that the validator had had. A rise of the first counts as a drop, like any other. With no such gauges, as from an older release, the verdict is as before.

**What it gives up.** The lab flips two bytes in each file, so two blocks may be missing for each time that it has damaged that disk. The judge cannot tell which.

**Not chosen.** To excuse every leap would pass one that gives its blocks up, which was [203](bug-203-last-copy-dropped-after-a-leap.md). To search the log's files would pass real drops, whose bytes stay until a whole file can go.

## B15 and D66

**How it showed.** In `payouts`, two dry runs that asked for an id failed with status 1 while all validators restarted. The payout later paid each line once. The judge took status 1 to mean that no line is ever paid.

**Is it wrong?** No. The guide gives status 1 for just that, and such a run has no id under which anything could be paid.

**The fix.** The side client marks those runs. Before the payout's first real run, their status 1 means only that nothing is paid up to that height. Whatever one of them sent that lands later makes a line be paid twice, or is missing from the results, and either breaks D66 as before.

## The tests

`doctor.py` has seven more spoilt records, each of which must break its promise, and all its older ones still do. Three controls beside them must break nothing, and failed under the old judge.
