# 66. A follower's index took the descriptors, or the room, that its log needs

An attacker of the disks showed both, on the index alone. A tester of hosts had suspected the first.

| how it showed | cause | the fix | the test, which failed without it |
|---|---|---|---|
| A large index held 836 files open. The server leaves only 512 descriptors to all but its clients, so a crowd could leave the log none | The database keeps up to 900 tables open | It keeps 256 | `a_large_index_leaves_descriptors_for_the_log` |
| A damaged index kept its room until the new one had caught up, so a disk with room for one could fill, and stop the follower | [It is set aside](bug-29-damaged-index.md), in case it is sound | It goes as soon as under 1 GiB is free | `a_damaged_index_makes_way_when_the_disk_is_nearly_full` |

Neither was run until a follower stopped. The second test raises the limit, and fills no disk.

**What it cost.** A search through over 256 tables opens some again, which has not been timed. On a nearly full disk, an index that only failed to be read cannot be put back.
