# The nearest quorum first, and fewer collectors

**The problem.** [Among 1,200 real validators](where-the-time-goes.md), distribution took 187 ms against a limit of 108, and voting 157 against 87.
At 200 ms a slot's fixed datagrams double. Each validator sent three rounds to 48 collectors, and was sent about 65 copies of four sums.

**The result.** The median block is notarized about 6 ms sooner, which the wait does not show above the noise. By arithmetic a slot takes about 38 fewer datagrams. That is a small part of either gap. Fewer collectors of attestations failed a test, and narrow closing slices and near relays showed no gain.

## How it was measured

Forecasts of 1,200 at full load were too slow on a crowded machine. So these are of 600, three to a machine of 36,000 datagrams a second, at a pace of 20,000. A fan-out then takes 30 ms, and a machine is as full as among 1,200.
Its queue of 2,000 lasts longer, so it drops less. Each row is one run on seed 1: 200 ms slots, and 48,000 a second for 2.4 s, **whose leaders are all in Frankfurt and Washington.** So the rows compare with each other, and not with a target.
[The patch](patches/closing-variants.patch) applies to `0a8df19e`, has every switch, and prints the stages. Stages are the mean ms from a block's close.

| | switches | held | voted | notarized | final | p50 / p99 | datagrams a transfer |
|---|---|---|---|---|---|---|---|
| before | | 132 | 141 | 205 | 260 | 427 / 605 | 0.135 |
| **the nearest quorum first** | `X_Q=60` | 130 | 138 | 199 | 251 | 419 / 595 | 0.135 |
| and fewer collectors and copies | and `X_W=3 X_F=2 X_WC=4 X_C=6` | 130 | 138 | 199 | 252 | 419 / 596 | 0.125 |
| those, and narrow closing slices | and `X_NARROW=512` | 132 | 141 | 208 | 258 | 427 / 625 | 0.125 |
| all that, and near relays for them | and `X_NEAR=220` | 112 | 134 | 199 | 257 | 425 / 591 | 0.123 |
| **what was kept** | `X_Q=60 X_F=2 X_WC=6 X_C=6` | 138 | 143 | 206 | 259 | 426 / 613 | 0.137 |

**One run's mean is good only to about 7 ms,** for it has nine blocks, and one unlucky draw of relays costs a block 35. The last row had such a block. The median block was notarized after 195, 187 and 188 ms in the first three rows, and after 189 in the last.
That row also counts its datagrams against a twentieth fewer transfers, as its pieces show. For equal pieces it has 0.130.

## What was built

**Pieces and seals go first to the nearest 60% of the stake.** They had gone to the farthest first, so that all would hold a block at about the same time. But Frankfurt and Washington make a block final by themselves, in two rounds, and Tokyo hears of that long after it has the block.
So those two now hold it 6 to 13 ms sooner, and Tokyo 13 ms later, with 40 ms still to spare. A validator needs only its own round trips to know its nearest quorum. It leaves out those that are down. Only [a long fan-out](bugs/bug-860-the-order-of-a-short-fan-out.md) is ordered so.

**Half of the collectors take the final votes.** There are 48 so that a region of 7% has one of its own. But its merchants are answered on the one-round certificate, which all 48 still make.
A validator gets about six near copies of a certificate or a sum, where it got ten. Nothing changes on the wire, and collectors of 0.3.0 that hear less pass on the others' certificates.

## What failed

- **A third of the collectors for the attestations,** which is the rest of the third row's saving. With it a collector checked the attestations that complete a quorum together with the earlier ones, to save a pairing.
  With both, `badly_signed_words_cost_no_honest_leader_its_window_on_two_workers` failed, so both were taken out. It skipped a leader on two seeds of 24, and on none without them. We did not try them apart. We think that the search for bad signatures ends with the luckiest collector.
- **Narrow closing slices.** In a block's last 70 ms a slice left at 512 transfers. We expected an even flow to shorten the machines' queues, and the last check with it. It did not, probably because a block is held only when the slowest of seven small slices is, and each small draw of relays is more often a far one.
- **Near relays** for those slices bring the block 20 ms sooner, and the vote only 7, for it then waits for the attestations. The leader's region overflows its queues, where the votes lose the rest.

## Not built

| | why not |
|---|---|
| Votes that overtake pieces | They do in the sender's queue and in the inbox. They wait in the machine's queue, which five validators share and none controls. |
| A final vote in the datagram of the next attestation | It would wait up to a slot, and two rounds are the quicker way for two thirds of the merchants. |
| Two pieces to a relay, sent in one call | A fan-out would take 60 ms, and a slice would have [half as many relays](slices.md#width-and-rate). |
| Fewer pairings for one who does not collect | It checks four sums a slot. Three are on the way to finality, and the fourth is the promised one-round certificate. |

## What is left

With a leader in Frankfurt, finality there crosses the Atlantic four times, which is 180 ms, and takes 258. In the third row the attestations take 37 ms more than their wires, and each round of votes about 17. Those are a hop from the collector, two pairings, a sync and the machines' queues, at a few ms each.
So no step that is left is worth 10 ms. Only [a round fewer](commit-vote.md) would meet the targets.

## Censors

A transfer that meets a censor waits for the next honest leader, so the order of the leaders sets the p99. We replayed each forecast's own closes, with 55 ms to the leader and 220 to finality, as if forwarders knew whom to avoid.
These are 40 validators at 300 a second and 200 ms, on seed 1, with 19% censoring.

| | the forecast | knowing whom to avoid |
|---|---|---|
| for 120 s | 431 / 3,182 | 402 / 3,093 |
| with a fifth dead, for 60 s | 573 / 3,654 | 422 / 3,513 |

**So no change to forwarding can bring the p99 to 2,000 ms,** and we made none. One transfer in a hundred meets a run of censors that still has about two windows to go, or more with a fifth dead, so only shorter windows would do it. This seed's order is an unkind one.
Skipping a leader for its empty blocks would not, for a censor can fill them with its own transfers. And no validator can prove that its transfer was left out.
