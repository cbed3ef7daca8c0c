# 904. `restore` waited ten seconds for each volume that its node had lost too

With 40 such volumes it gave up after 421 s. That was [known](../cold-storage-attacked.md#what-is-left).

**The fix.** After about three volumes of slow failures, with nothing given between them, it asks no node again. It takes the rest from the folder, and says from which height on it did not ask.
A quick "not here" counts for nothing, so a follower with gaps is still asked for all. With `--heights` it still tries every block, as [275](bug-275-restore-passes-over-heights.md) promised.

**The test** is `a_restore_stops_asking_a_node_…`.
