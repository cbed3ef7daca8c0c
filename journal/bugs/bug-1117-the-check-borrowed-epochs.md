# 1117. `check-blocks` passed a folder that `restore` refused

**Found** by a model that tested the operator's tools, and wrote none of them.

**How it showed.** After a change of stakes, a folder of cold storage lost its `epochs.bin`. `check-blocks` called blocks 1 to 320 whole and proven. `restore --from-folder` then refused the 160 after the change.

**The cause.** The check also uses the epochs that its user has remembered or named. `restore` has only the folder's, and the validator's up to a succession.

**The fix.** The check reads the folder's file once more, from where `restore` begins, and fails unless it reaches the epoch of the last block that was checked. The message names the file, and how to get it back.

`restore` could also take all of the validator's epochs. That was not tried: the folder must serve a validator that has lost them too.

**What it costs.** A second reading of `epochs.bin`, which was not timed. A folder that passed only by `--epochs` now fails until it has its own file.

**The test** is [`an_export_with_no_block_to_write_still_brings_the_epochs_…`](../../crates/cli/tests/program/cold_storage.rs).
