# 339. `tidewater epochs` hung beside a running devnet

**How it showed.** The guide's own command never ended. No release had this. It was found by the check that runs the examples of 0.2.0's guides.

**The cause.** The fix of 306 locked the file's folder, which a devnet keeps locked while it runs.

**The fix.** It locks `epochs.bin.lock`, as a cursor does.

**The test.** `the_file_is_saved_in_a_folder_that_a_devnet_has_locked` fails without it, and so does that check.

**The cost.** An empty file stays beside the epochs.

**Attacked.** After one run as root, a model that tested the fix could not use the folder as its owner, for the lock was root's. It is now opened for reading if it must be.
