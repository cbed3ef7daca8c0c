# 1010. `export` of a damaged folder gave old balances with status 0

One flipped bit gave the balances of height 126 for 151. With the bit in a follower's only checkpoint, it gave the genesis's, and deleted that checkpoint. It was found by two models, one that tested storage and one that followed users' reports. Neither wrote the code.

**The cause.** `export` opened the store as a start does. That mends what it can, and takes damage for a shorter chain, for peers have the rest. A dead chain has no peers.

**The fix.** `tidewater_store::inspect` opens files only to read. It takes the newest sound checkpoint or the saved snapshot, and applies the final blocks after it. It needs no index and no replay window, so damage below a checkpoint costs nothing.
It reports damage if the folder names a greater height than it reached, or if anything that was synced after the last block's record is lost. `export` then refuses without `--older-state`, and with that says so, also in its JSON.

**The cost.** Damage to a block that was not yet final, at the log's end, is refused too, for it cannot be told from a lost record of finality. A folder that was rolled back whole shows nothing, so the guide still says to compare exports.

**The tests** are `crates/store/tests/store/inspecting.rs`, which flips and cuts every seventh byte of a log, and `an_export_writes_nothing_…`.
