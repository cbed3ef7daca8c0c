# 294. Running nodes refused final blocks

**Found** on `3bd97c64` by a model that read our known issues and audits, and wrote none of the code.

| when | cause | the fix | test |
|---|---|---|---|
| After a lost disk, in a stall | Such a node answered nothing until it had caught up. | It gives a block by its height, which says nothing of how far the chain has come. | `one_that_has_lost_its_disk_gives_…` |
| A hung disk | Every block came through the disk, and the archive's thread hung with it. | After 3 s, blocks come from peers by a thread that has no disk. A follower asks its sources. | `a_validator_whose_reads_hang_…` |
| Far behind | It gave only what it had executed. | The same way, for any height that it knows may be final. It then gives no balance until it has reached that block. | `far_behind_it_passes_on_…`, for a follower |
| Busy cores | The archive's thread had a niceness of 10. | It has none. | `the_thread_that_serves_old_blocks_…` |

**What it cost.** One more thread. A node that is far behind may take 3 s to refuse a block. Coding now competes with live blocks on a crowded machine, which was not measured. That the niceness caused the refusals on busy cores is a guess from reading.
The promise check had demanded the first refusal, under D25. It now lets that one answer pass.

**The fix hid sound blocks,** as a model that tested it found. We had taken one read that hung for a disk that hung, and asked only peers. Disk and peers are now asked together. Test: `one_read_that_hangs_…`.
