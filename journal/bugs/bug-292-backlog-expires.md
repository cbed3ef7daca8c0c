# 292. Thousands of funded transfers expired after a stall

**Mended in part.** The check of the promises found it, in about one seed of `chaos` in three. Those transfers live 13 or 29 blocks, where the advised life is 150.

The first attempt comes first. [The second](#the-second-attempt) replaced its rules for outages, modest losses and credit, and their tests.

## Causes

We traced each block's size, each transfer's last answer, and each validator's controller, on real processes.

| cause | seen in | now |
|---|---|---|
| Every stall halved the limit down to 250, even just after blocks of 4,000. So each respite between stalls spent the backlog's life on tiny blocks | 428127 | If over a fifth is silent and no link is congested, blocks resume at the largest that was lately carried |
| A fault's loss, or a busy machine's late echoes, cut the capacity to about 400. It then grew by a few percent a block, and outlasted the stall | 672974 | Such an outage forgets a capacity that was cut only at under 2.5 times the usual load. A first such loss in a slow start only brakes |
| In a stall a leader's queue grows, so forwarders said `busy` with their outboxes nearly empty | 428127, 672974 | In a stall they take what fits |
| A forwarder's credit follows the mean of six blocks, which lags behind blocks that double. Blocks of 438 to 1,754 closed with no limit, beside a backlog | 618739; the cause is by reading | For 13 blocks after a stall it follows the latest block, if that is more |
| Validators reported their own slow starts | by reading | See [284](bug-284-deaf-validator-shrinks-blocks.md) |
| [The lab sends again too late](bug-94-slow-resending.md) | 428127, 672974 | Unchanged |

**The lab's part.** In 428127 all validators restart after a stall, and so lose what they held. The lab sends again only 1,000 a second. In one run 9,762 expired while blocks of 200 had no limit, and those that we sampled had not been sent for 16 to 24 s.
With the same faults and programs, and the Python client as the load, none of 49,500 expired. That was an earlier form of the fix. Without the fix, 1,502 did with that client.
But the lab is only a part: in 618739 that client had 57 expire without the fix, and 6,400 and 3,934 with earlier forms of it. Those runs were not side by side. In two later pairs that were, 8,939 and 15,106 expired without the fix. With it none did in one, and the client gave no count in the other.

## Figures

Forecasts among eight, at 500 a second with a life of 13. A partition of 55 s has three respites of 1.5 s.

| | expired, in 12 seeds |
|---|---|
| before | 61,784 |
| all but the credit | 6,553 |
| with the credit, before it was confined to stalls | 1,239 |

Real runs were on a machine with several times more work than cores, so **they prove little.** These pairs ran side by side, before the credit was confined to stalls:

| seed | before | after | after, in a run with no control |
|---|---|---|---|
| 469274 | 15,289 | 0 | 39,915. The lab called its times void. Even skips took seconds, which we put down to the machine |
| 309074 | 59 | 35 | 22,795, also void |
| 253234 | 2 | 4 | 117 |
| 672974 | 0 | 0 | 6,672 |
| 618739, 428127 | | | 3,547 and 12,414 |

## What failed

These are forecasts on a shared line of 28 Mbit/s that drops, but for the last two.

| tried | result |
|---|---|
| Every outage forgets the capacity | After a true overload, two leaders in a row were skipped in 2 seeds of 6, against none |
| No cut at a size that has just been carried | A policer lets one large block through, so nothing was cut at all: two or three in a row in 6 of 6 |
| No first cut at under 1.5 times the usual load | A load that rises slowly cost two in a row in 5 of 24, against none |
| Credit always follows the latest block | `a_sudden_overload_costs_no_two_leaders_in_a_row` failed |
| Leaders reckon their queues by four times the slow start's limit | 4,927 expired against 6,553, but 4,399 against 1,239 beside the credit |

## Tests

`the_backlog_of_stalls_in_a_row_does_not_expire` is a forecast. The rules have `an_outage_lifts_a_cut_capacity_…`, `an_outage_keeps_the_capacity_…`, `a_first_loss_early_in_a_slow_start_only_brakes` and `a_leaders_queue_turns_nobody_away_in_a_stall`.

## What it cost

No format changed. On a line with little room, an outage's backlog overshoots more often. At 800 a second on that shared line, two leaders in a row were skipped in 6 seeds of 72, against 2, on an earlier form of the fix.
After a slowly rising overload and then an outage, 13 leaders were skipped in 12 seeds, against 5, and once two in a row.

## The second attempt

We traced all six seeds of `chaos` again. **A life is counted in blocks, so every throttled block spends it, while a block that is too large is skipped and spends none.** The first attempt guessed which limits were false, and each new kind of false alarm got past it.
Now [an outage's backlog that is about to expire](../../docs/design/flow.md#how-large-a-block-may-be) passes the network's limit until that costs a window. Long lives get the slow start of 0.2.0 again. [The lab](bug-94-slow-resending.md) was mended too.

| forecast among eight | first attempt | second |
|---|---|---|
| 80 s of stalls in a row, life 13: expired | 22,038 in 8 seeds | 0 in 6 |
| an outage on a shared 28 Mbit/s, life 150: seeds of 24 with two leaders in a row skipped | 2 | 0 |
| 30 s of stall on lines of 10 Mbit/s, life 13: expired in 8 seeds, and slots skipped | 37,734; none | 26,821; 1.3% |

The last two rows are of earlier forms. So are these real runs, on busy cores, which prove little: 428127 and 253234 lost none; 309074 none twice; 369505 lost 9 behind two windows of a censor, and then none; 618739 lost 1,320, none, 3,392 and none; 469274 lost 6,371, 628 and none. On the last form, 428127 and 253234 lost none, and 369505 broke B8.

| tried | result |
|---|---|
| Leaders ignore all reports for such a backlog | With half the workers slow, two leaders in a row in 8 seeds of 8. Each validator now lifts only its own report |
| Only a skipped window ends it | Two in a row in 6 of 8, on the shared line |
| Any loss of large blocks ends it for 100 s | In 469274 blocks stayed small, probably after a fault's loss |
| Four blocks' worth of credit | Two in a row in 2 of 3, on 10 Mbit/s |
| It needs no outage | A model that tested it, and had not written it, cost two windows in a row in 9 runs of 9, with a flood of short-lived transfers |

**Tests.** `the_backlog_of_longer_stalls_in_a_row_…` was expected to fail, and passes. `transfers_that_are_about_to_expire_…` and the rules' tests of the urgent limit are new.

**The cost.** No format changed. A backlog with a long life drains later than after the first attempt.

## What is left

- A backlog expires if lines or processors cannot carry it within its life, or censors lead most of that. `a_backlog_that_is_too_much_for_the_line_…` is expected to fail.
- For 256 blocks after an outage, a flood of short-lived transfers can still lift the limit, and so may cost windows on a thin line. `a_flood_of_short_lived_transfers_…` is expected to fail: a life of 20 cost two or three leaders in a row in 3 seeds of 4, and a life of 60 in none.
- We have not compared what 0.2.0 and 0.1.0 carry in a long overload. The lab of 0.1.0 refused our forecasts' scenarios.

**Later** [the ramp](../one-rate.md#the-ramp) replaced the urgent limit, and the first of those tests passes. The second fails less often, as any sudden overload can.
