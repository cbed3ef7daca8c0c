# The witnesses, attacked

*Partly replaced:* this tells of the earlier rule, with a panel. [Everyone is a witness now](bugs/bug-23-split-vote.md).

[The rule](../docs/design/witnesses.md) was checked by one who did not write it: the argument against the code, and then with a liar built to beat it.

## The verdict

**The argument holds, and the code follows it.** Each way to a notar vote was traced: the three rules, and a final block, which has a certificate.
The rule clears a block and Votor may vote later, so "the vote" in the argument means the clearing. The votes that are followed are
unverified, but each is its sender's own and counts once. Summed exactly, the three odds are 6.3 × 10⁻¹⁰, 1.6 × 10⁻¹⁹ and 1.4 × 10⁻¹⁵.
The stretches are cut without rounding, so each seat follows stake exactly.

What the argument leans on, and did not say:

- Δ runs until a datagram is *read*. The standard geography has 160 ms on the wire alone, so on paper there is no margin. In practice there
  is much: the argument uses one honest witness, and a credible block has a fifth of the stake of them, of whom the nearest counts.
- If over a fifth votes for the block, those who skipped must fetch it before they can fall back to it.
- Whoever assembles a genesis can try many chain ids for a bad draw. It needs liars in nearly every stretch, so hundreds of them.

## What was wrong

The first three were open when this was written.

- **A witness could speak twice across a restart, with a sound disk.** It spoke once its window was ready, but the certificate that made it ready
  was not synced. After a power cut in that moment it sat out the wrong window. An aimed test showed it within forty seeds.
- **A leader could have 110,880 signatures checked in one slot,** where a block holds 24,000. Checks began for every slice that came, and
  the limit was applied only on executing, which a missing first slice puts off for good. Packing had nearly doubled what 9 MiB holds.
- **The store keeps the first four pieces of evidence against a culprit.** Each failed split now leaves one, so the seals of a slot that stalls
  later may find no room. This was found by reading.
- **A forecast left out a slot that never got a certificate,** and said "within 652 ms" of a chain that had stalled for good.
- **The checker excused a split on a healed network.** It now asks for a disturbance while the slot was in play.

No way was found, by reading, to frame a relay or to panic a validator with pieces or packed slices. A piece's verdict depends on its bytes alone, and a
slice's on the final chain alone. Two validators can rebuild one slice differently only by a leader's collision, and the seal then names one block.

## The splitter

[`example-44`](../docs/testing.md#the-simulator) always halves the honest stake, for a side of 40% would end the stall. Its accomplices get their sides
as orders, since they cannot know what the leader has measured. It causes no loss or restarts: drawn seeds bring those.

Five continents, 40 validators, 2,000 transfers a second for 60 s, with the crash at 20 s and windows of four slots. The longest wait for a certificate:

| lying, crashed | six forecasts, on five seeds | real processes, one run | a forecast without the rule |
|---|---|---|---|
| 19%, 20% | 1,183 ms | 920 ms | stalls for good |
| 19%, 5% | 945 ms | 910 ms | stalls for good |
| 3%, 20% | 594 ms | 738 ms | stalls for good |

With the rule no transfer went unanswered, and no honest leader was skipped. Each real run has evidence from after its crash. In some forecasts
of 3% no liar led then. With 400 validators, 19% and 20%, two forecasts at 500 a second gave 741 ms at most, and the control stalled.
With windows of two slots, two forecasts of each row gave 1,094 ms at most, and a real run of the first 1,039 ms.

The liar also beats each half-measure, in the simulator: no wait for a credible block, a second seal ignored, and following a twentieth of the stake
([the planted bugs](../docs/testing.md)). Against the whole rule, 6,000 drawn seeds had no split after the healing, and three had one before it.

## A second attack

**Witnesses forgot.** They kept seals only for the slots whose pieces they took, and took none while the ledger was 32 slots behind finality. A liar can bring that
about at a moment of its choice, by keeping back one final vote (`relapse`). The simulator had missed it because its final blocks took no time. The seals now have a
range of their own, whose ends only move forward.

**A word waited for a sync, inside a fixed deadline.** With syncs of 900 ms the chain all but stopped.

| option | verdict |
|---|---|
| Speak one window beyond the synced one | A restart must then sit out two windows, each for a timeout. And skipping ahead moves the ready window by up to five. |
| Start the deadline when our own sync is done | Every window costs a sync more, and a fast disk still gives up on slow ones. |
| **Let our last vote in a window open the next** | Its sync is one that the certificate waits for anyway. A restart still sits out only one window in which it has yet to vote. |

Forecasts of 10 validators for 120 s then skip no leader, with syncs of 500 ms or of 900.
