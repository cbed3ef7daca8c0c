# 42. Liars who lead in a row made blocks smaller

**Found** on `136a673` by an independent reader of our own notes and failing seeds.

**How it showed.** It was [first seen](../flow-attacked.md#what-is-not-mended) with a liar that was not kept. `smother` is that liar, written again from its description: ten keys with 19% keep each relay as busy as it lets one leader, resign, and go on into the next leader's time.
Honest leaders then made smaller blocks, and some were skipped.

**Cause.** A relay forwarded at its whole pace for *each* leader, and also for the slot before the first that is uncertified, though that slot was skipped. So two keys in a row left a queue, which relays took for overload.

**The fix** is in [the receiver](../../crates/validator/src/blocks/receiver.rs).

- Nothing is relayed for a slot that has a skip certificate, or that over 40% have voted to skip. That alone ends `smother`.
- All leaders share one pace. A liar need not resign: it can send its last slices first, so that the next may begin while its own window is still open. So the ready window comes first, and the next leader's pieces wait for what it leaves.

**Tests.** `liars_who_lead_in_a_row_make_no_honest_block_smaller`, and for each part `nothing_is_relayed_for_a_slot_that_is_skipped` and `two_leaders_in_a_row_share_one_pace_and_the_later_one_waits`. No liar of the lab's overlaps two open windows, so only that last test shows the second part.

| forecasts of `smother` | before | now |
|---|---|---|
| among 20, at 1,000 a second for 20 s: seeds with smaller blocks | 7 of 24 | none of 64 |
| those with an honest leader skipped | 2 of 24 | none of 64 |
| the worst p99 of the first 24 | 3,518 ms | 1,885 ms |
| among 40, at 10,000 a second for 30 s, two seeds: smaller blocks | 32 and 71 | none |
| honest leaders skipped | 1 and 2 | none |
| p99 | 3,203 and 7,889 ms | 1,298 and 2,410 ms |

The p99 that is left is the time of the liars' own windows. This was not run on real processes.

**What it cost.** While a liar uses a relay's whole pace, the pieces of an honest leader who has begun early wait until the liar's window is over. And one who needs a block that over 40% gave up on may have to fetch it.

**Attacked.** With the liars in 28 of 40 keys, at 1,000 a second for 30 s, none of nine seeds of `smother` had a smaller block or an honest leader skipped. The rest was only read: no new liar was written, and it was not run at full load.
