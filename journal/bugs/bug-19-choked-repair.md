# 19. Two small keys stopped all repair

**Found** on `136a673` by an independent attacker of peers' messages.

**How it showed.** Two validators with 1% kept asking for what is answered in many small datagrams (`choke`). One that was cut off for 2 s stayed behind for over a minute. With liars who withheld their blocks, the chain stood with no fault at all.

**Cause.** Budgets counted bytes, and the pace counts datagrams. All repair left in one queue, which those answers filled. The archive's refusals had no budget.

**The fix.** Each datagram is charged as a full one, and refusals have a budget. In [the send queue](../../crates/net/src/queue.rs) each peer has a line of its own and its stake's part of the room, and the lines
[take turns by stake](../../crates/chain/src/turns.rs). The budgets use the same turns: see [20](bug-20-drained-share.md).

**Tests.** `repair_for_one_peer_does_not_wait_behind_all_that_others_have_asked_for`, with one key and with 1,900; `small_answers_are_charged_as_the_datagrams_that_they_take`; `only_so_many_refusals_are_sent`.

| | before | now |
|---|---|---|
| `choke`, real processes | `FAILED`, longest slot 5,999 ms | `PASSED`, 419 ms |
| `forecast-choke` | 7,493 unanswered | none, longest slot 507 ms |
| the same among 38, with 19% in 20 keys, for 60 s | not run | none, 507 ms |
| `forecast-choke-storm` | 31,069 of 40,000 unanswered | none, 624 ms |

In the last, a withheld block reached its last validator after 622 ms on average and 1,331 at worst, which misses the forecast's limit for a fetch. With liars who only withhold, and the old code, it is 605 and 831.

**What it cost.** A segment is charged about a tenth more. In `repair-storm` among 20 at 50,000 a second, on one seed, four withheld blocks reached their last validator after 937 to 1,393 ms, against 717 to 1,070 before.
No transfer went unanswered and no honest leader was skipped. A full lane may now hold twice its 32 MB, and one job more for each peer.

**Attacked.** Each of the three tests fails when its line is undone. The turns had [two holes](bug-20-drained-share.md); with those mended, `forecast-choke` still leaves nothing unanswered.
Before that, the slower fetches did not show again: in `repair-storm` among 20 at 50,000 a second, the slowest took 1,054 ms against 1,369 before on one seed, and under a second with either code on another.
Among 40 it took 1,013 ms against 1,012. In `forecast-steep-storm-400` the slowest outcome took 736 ms against 751. `forecast-choke-storm` still has a fetch of 1,335 ms, which was not traced.
