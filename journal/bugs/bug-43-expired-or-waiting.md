# 43. Funded transfers waited, or expired

**Found** on `136a673` by an independent attacker of stalls; and by the first check of the promises; and by an independent reader of our own notes and failing seeds.

The waits are mended. The expiry is [open](#what-stays-open).

## Transfers that waited

**How it showed.** About one simulated seed in several thousand failed "transfers move": seconds after a heal, a fifth block with room passed a transfer over. Those that were traced had syncs of 900 ms.

**Causes.** In each, the forwarder believed something of a leader, and did not look again until that leader's window was over.

| seed | what happened | now |
|---|---|---|
| 860114 | It had given up four windows, and sent the transfer for the fifth. That leader also led the second, and spent it there on a block that was skipped. A leader that restarts loses it too | A leader that reports no queue, and closes a block without a transfer sent 660 ms before, gets it again |
| 95000690 | The transfer was in a block, so it was not sent, but it was noted as sent for a later window. That block was skipped. We read this off the code, for the trace does not name what is forwarded | One that was seen in an earlier window's block is sent as soon as that looks skipped |
| both | It had voted to skip a window that the others certified. The first certificate came after the last block had closed, so it sent nothing for that window | It sends to a leader whose first block has come, unless over 40% have given it up |

**Tests,** in [the forwarder's](../../crates/validator/src/forwarder/tests.rs): `a_transfer_is_sent_again_to_a_leader_that_has_no_queue_…`, `a_transfer_that_was_held_back_…` and `and_once_its_blocks_come_…`.

**Rerun.** Both seeds pass, but any change shifts a seed. So we also played the 400 seeds with slow disks from 860000, with the oracle allowing two missed blocks in place of four. Four failed without the mends, and none with them.

**What it cost.** A transfer that a leader drops, as one that fails there, may be sent to it up to twice more in a window. The leader knows a repeat without checking its signature.

**Seed 61001950** was of another kind. The oracle takes a block that [had to be empty](../unsettled-blocks.md) for one with room, and there it is wrong. We left it so, for it errs on the strict side,
and only where five such blocks close over a second after the heal. Nothing has then been final for over two seconds, which is a miss of its own.

**Attacked.** That seed was played again on 7d778ba, where it fails. Its last final block was in slot 46, and slots 229 to 234 all closed before another was final, so they did have to be empty. Nothing was final for over 7 s after the heal.
The forwarder's three mends were only read.

## What stays open

Transfers that expire behind the small blocks after a stall are [bug 51](bug-51-slow-start.md).

While over a fifth is away, liars can keep a chain [certified but not final](../../docs/design/protocol.md#a-chain-that-is-certified-but-not-final). Its blocks take heights, and a transfer lasts 150. In `relapse` at a light load, 4 of 24 seeds had transfers expire, up to 4,580 of 8,000.

**Fewer blocks: built, and taken out.** Once blocks had to be empty, a leader closed only the first of its window, unless that became final in time. No transfer expired in those 24 seeds, and 150 sieges passed. But:

- Every honest leader lost three slots, 20 to 33 leaders in each run. The forecast rightly fails two in a row, so `relapse` would fail on every seed, or need an excuse.
- It only puts expiry off, to a stretch of about two minutes by our reckoning. The liars choose the length.
- Liars could undo it. They lead with four blocks, and one who says that it waits for a fence has all leaders [hurry](../ending-a-stretch.md#the-fence-was-too-far).

**No rule on when to make blocks can end it.** Take 59% honest, 1% of liars who notarize, and 18% of liars who are heard but whose votes do not come in time. The honest cannot tell that from a network which delays 18% of honest stake, and may heal at any moment.
Then a block must be final within two seconds, and it must be a new one, for those 18% have voted to skip the others. So a height passes at least every two seconds, and a transfer expires within five minutes.

**Not counting such blocks** is thus the only whole mend, and was not built. A header would carry a second count, which stands still in a stretch, and `expires` would name that count and not a height.
But the API, the replay window, snapshots, the archive, followers, the checker and both clients' proofs of expiry all find a transfer's blocks by height, and count on there being at most 256. And validators differ on where a stretch begins, for only liars know what is final.
A mistake there turns a true `expired`, after which it is safe to pay again, into a false one.

**Test.** `a_long_stretch_that_is_not_final_only_delays_transfers`, which is expected to fail.
