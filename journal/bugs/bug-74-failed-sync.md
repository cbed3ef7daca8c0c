# 74. A restart forgot that a sync had failed

**How it showed.** An independent tester of the operator's tools put six validators on ext4 over thin disks, and let the pool fill. All stopped, rightly. Room was made, and they restarted and gave receipts.
After a clean stop and a remount, block 15 was on no disk. Nobody gave it or any later block, and the chain stood for good. That was so in three runs of three, and in neither of two with a remount before the first restart.

**The cause.** When Linux cannot write a page, it tells one sync, and keeps the page in its cache as if it were clean. The next start synced with success, read the log's tail from the cache, and took it for durable.
A checkpoint had the same hole, which we found by reading. Its thread opened the log afresh to sync it, and a file that is opened after the error has been told never hears of it.

**The fix.** A start writes the tail again, syncs it, has the kernel forget it, and only then reads it. So what never reached the disk is seen to be torn. The log's own thread syncs before a checkpoint.

**The tests.** The store's [`failed_syncs`](../../crates/store/tests/store/failed_syncs.rs), which stand in for the kernel. Each failed without its half of the fix.

**The cost.** A start reads up to 16 MiB of the log, and its tail, from the disk and not from memory. A checkpoint costs the log's thread one sync. Neither was timed.

**Attacked.** The first fix only had the kernel forget the tail, and two testers showed that it failed the first case. On ext4 such pages then cannot be read until a remount, so every start called its log damaged, and the chain stood.
And a page that another process has mapped is not forgotten. Writing the tail again is for both. The tests' stand-in shows neither: only a real file system did.
The first case now restarts healthy, and after a remount has all 4,680 receipts.

A third tester had the pages leave the cache while the validators were down, and again ext4 could not read them. So a validator whose sync fails now cuts off what it has not synced, before it stops.

## What stays open

If it is killed before that, and the pages leave the cache before its next start, it takes a remount. Nothing is lost by that.
A start cuts off nothing that it could not read, for a disk that is away for a moment fails in the same way.
`a_kill_after_a_failed_sync_needs_no_remount`, in [the anchor's tests](../../crates/store/tests/store/anchor.rs), stands in for such pages, and is expected to fail.
