# 51. Transfers expired behind the small blocks after a stall

**Mended in part.** The check of the promises found it.

**How it showed.** In `chaos@569434` the chain all but stood for 55 s at 500 transfers a second. Then 999 funded transfers expired, which lasted 29 blocks.

**The cause.** The [slow start](../after-a-heal.md) began at 250 and grew by a quarter a slot, which is 62 transfers at first. But a transfer's life is counted in blocks, however little they hold. It took thirteen to reach 4,500.

**The fix.** The limit grows by 500 if that is more than a quarter, but at most doubles. It passes 4,500 after eight steps. From 2,000 on nothing has changed.

**The test.** `the_backlog_of_a_stall_does_not_expire_behind_small_blocks` in [`forecast.rs`](../../testing/sim/tests/forecast.rs) has a stall of 30 s, and transfers that live 13 blocks. Before, 1,736 to 4,037 expired in each of six seeds, and now none.

**Rerun** on real processes, on busy cores, `chaos@569434` **still has transfers expire**: 33 and 297 of 54,750 in two runs, and 356 in one without the fix. The chain paid its backlog in 14 blocks in place of 18, and later blocks had room.
Those that we traced, with the fix and without, had been offered late in the stall, and told "busy" or nothing. The lab's clients sent them again only 12 s after its end, when they had expired.
By their code, they resend the oldest first, at no more than twice the load. So the small blocks were at most a part of that case. The clients are the check's workload, and were left as they are. That is [bug 94](bug-94-slow-resending.md).

**The cost.** No format changed. Machines that carry under 2,000 a slot may be further overshot before their reports come. After a partition of 7 s, in twelve forecasts each, workers 200 times as slow lost one window both before and after, and links of 10 Mbit/s none.

## What stays open

Any slow start leaves some backlog that a short life cannot outlast, and without one [leaders lose their windows](../after-a-heal.md). After a stall of 55 s, up to 1,105 of those transfers expire in three seeds of six, where about 16,000 did in each.
`nor_does_the_backlog_of_a_longer_stall` is expected to fail.
