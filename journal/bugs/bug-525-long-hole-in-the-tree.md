# 525. A long hole in the tree of history was never mended

**Found by** a model that tested protocol 3 and the root of history, and wrote none of it.

**How it showed.** With 128 kB of the file `history` zeroed beneath a sound peak, `/v1/history` stayed `unavailable` for a block in the hole, however often it was asked. Nothing false was given.

**The cause.** The tree fills from the top down, so mending starts at the first sound leaf above the one that was missed. The search for that gave up after 1,024 leaves, and the sound peak said that nothing was missing.

**The fix.** The search bisects between the missed leaf and the tip, which is always there. An unbounded scan would have read a year of leaves on each turn of a validator that has just synced from a snapshot.

**The test.** `one_look_up_has_a_long_hole_in_the_tree_of_history_mended` failed before.
