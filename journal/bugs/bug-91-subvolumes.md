# 91. An anchor in another subvolume passed for one on another device

**Found** on `c5ddc3a` by an independent tester of operations.

**How it showed.** The data folder was in a subvolume of btrfs, and the config named an anchor elsewhere on the same file system. That should be refused, and was not.
The volume was restored from a snapshot, with the anchor on it, and the chain forked.

**Cause.** The check compared the files' device numbers, and each subvolume has one of its own.

**The fix.** It also compares the devices that their mounts name, which takes Linux 5.8. The tester's run is now refused at `init`.

**Test.** The program's `one_beside_the_data_folder_is_refused_whatever_device_it_claims`, which fails without that. It uses an overlay, whose files have numbers of their own too, for making a btrfs takes root and its tools.

**What it cost.** A validator that has such an anchor does not start until its config names another, or none.

Two file systems on one disk, such as partitions or the datasets of a ZFS pool, still pass. [The guide](../../docs/guide/operating.md#the-anchor) says that only the operator can know what is restored together.
