# 500 and 501. An export left a folder without its epochs, and the check said too much

**Found** by [a model that tested cold storage](../cold-storage-attacked.md), and wrote none of it.

**500.** An export wrote `epochs.bin` only beside a new file. If that was lost or old and no file was due, as with `--heights` or on a chain that stands, it gave 0 and left a folder that proved nothing after the first change.
With a damaged one, it failed with "fetch it again", and on a full disk it named an option that it does not have. It now saves the epochs whenever the folder has a block, and the messages say what to do.

**501.** A retired key ran on a copy of its old disk, and its chain was exported. On a machine that knew no later epoch, `check-blocks` said "whole and proven" of that folder, and the guide said that it names each forged file.
No offline check can know better, as [the known issues](../../docs/known-issues.md#limits-that-no-fix-can-remove) say. It now names the last epoch that it knows, with its hash, and says that it takes `--trusted-hash` to rule such a folder out. The status is still 0.

**Test.** `an_export_with_no_block_to_write_still_brings_the_epochs_and_the_check_names_their_last`.
