# The flow, attacked

[The controller, forwarding and the pace of sending](../docs/design/flow.md) were read and attacked by someone who had not written them. The figures are forecasts on five
continents, on seeds 11 to 13, which the mends were not made on.

| liar | figure | before | after |
|---|---|---|---|
| `clog`, 19% among 40, 10,000 a second | honest leaders skipped | 5; 7; 7 | 0 |
| | p99, ms | 18,720; 13,556; 15,635 | 1,394; 1,249; 1,295 |

## What broke

The pace made a validator's sending a scarce thing: 40,000 datagrams a second, however small. Older limits had been sized for a link, and let others spend all of it.

**A leader could leave two seconds of its pieces in every relay's queue** (`clog`). The allowances of a window come to 71,000 datagrams at each relay. A liar dealt them at once, as tiny
pieces, and resigned. The next leader's pieces waited behind them, so it was skipped, and every relay took its standing queue for overload and asked for small blocks.
Now a relay forwards for one leader no faster than its pace, and at most 125 ms ahead of it. Half the pace for each leader would also cover two liars in a row, but among 1,200 it would
refuse an honest leader's fourth piece in a burst. Turns for leaders in the send queue would be exact, and need the queue to know what a leader is.

A second version of the liar kept just within the new limit, and sent its last slot's pieces during the next leader's first. Alone it had no honest leader skipped (p99 2,054; 1,782; 1,877 ms).

**Answers to asks could take the whole pace.** Sixty keys of 120, with 1% of the stake and a tenth of the pace, did no harm while all was well. After 18% crashed they stopped the chain on two seeds of
three, for an answer holds every certificate that is not yet final. This was [found and mended](votes-attacked.md) from another side at the same time. A second mend, a fifth of the pace for all answers together,
gained nothing on top of that (160 validators, five to a machine, 100 lying keys: p99 1,071 ms with it and 1,043 without), and was not kept.

**On uneven wires one leader could pin blocks below the load.** Jitter passes for queues, and then one late certificate made everyone retreat below what it had carried. Among 16 at 30,000 a second, on seed 5,
p99 was 842 ms with 30 ms of jitter, 2,904 with `loiter`, and 12,476 with both. Now such harm costs only a step: see [the scenario](../scenarios/loiter-jitter.toml).

## What is not mended

| attack | control | with it |
|---|---|---|
| Three keys with 1% keep asking everyone for an old block that does not exist. One validator of 20 comes back after 10 s, at 20,000 a second, with 12 ms of jitter. Seed 5. | Its clients' longest wait is 12 to 14 s, without the liars or without the jitter | 29 s, and a slot was certified there only after 2.9 s |
| 19% relay nothing and mislead, with 30 ms of jitter, at 42,000 a second. Seed 5. | p99 821 ms without the liar, and 4,854 without the jitter | 17,749 ms: blocks stay at half their size |
| The second version of `clog`, in ten keys, so that two sometimes lead in a row. 120 s, seeds 11 and 12. | The first version: no honest leader skipped | 1 and 2 skipped, and over half of all blocks had a lower limit |

**Catching up.** Beside a flood, a peer is sure only of an equal share of the budget, which is divided among all validators and not among those who ask. Where round trips are uneven, that budget is a
sixteenth. To divide it among those who ask would let many keys, taking turns, use up the half that is kept for the modest. Requests that wait and take turns would be right, and were not built.

## What held

These were read, and only the first was run.

- Numbers of forwards at both ends of their range overflow nothing in a leader's answers.
- Reports, stamps and "banned" in pongs move nothing below their thresholds of stake.
- A leader that answers only the latest datagram has the earlier ones sent again, but no more than the credit that it has let grow, and only while they go to it.
- A liar's copy of a transfer does not bury an honest forwarder's, and what a leader holds for all forwarders is bounded.
- Seats and verdicts: no way was found to a false "final" or "expired". One leader's word that it is congested does hold through the next leader's window.
