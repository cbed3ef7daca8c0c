# The cheaper leader and overload, attacked

A model that wrote none of it tested [the ceiling's changes](the-ceiling.md), [the second attempt at one rate](one-rate.md#the-second-attempt) and [`capacity`](capacity.md).
The machine was crowded, so blocks were small, every time is provisional, and each figure is one run unless it says otherwise. "Before" is the build without these changes.

## On raw streams

Four validators ran the shipped program, with blocks of 500 to 3,000. A client of its own recorded every line and answer, and held them against the chain. Each line had one answer, each `final` was in its block, and nothing that was refused or had expired was paid.

| | other senders at a flooded node | the guardian's orders there |
|---|---|---|
| two hot senders offer twice what blocks hold | none `busy`; p99 of 0.51 s | |
| the same at two nodes of 0.3.0, with two new ones | p99 of 2.1 s, and 1.8 to 2.0 where all are of 0.3.0 | |
| the same among new ones, and one is killed | none `busy`; 0.58 s | none `busy`; 0.46 s |
| the same, with a stall of 10 s | all paid within two blocks | the same |
| 4,000 senders offer as much | `busy` about as often as the crowd | none `busy`; 1.03 s |

With tens of thousands waiting after that stall, `expired` came within a block of the last height. With lives of four blocks and a starved client it took up to four.

## In the lab

No promise was broken in the table's runs. Three earlier runs were void, for the machine gave them no processor.

| | outcome |
|---|---|
| hot senders, two forwarders of funded junk, an emptied disk and a restart of all | All was paid. 96% of the `busy` answers were the liars' own. |
| hot senders and two restarts of all, on three seeds | No other sender was `busy`, now or before. |
| the same beside two censors | 451 of 28,009 were `busy`, against 1, in the two seconds after a restart that lost other windows. That is [known](../docs/known-issues.md). |
| three liars drain the share for catching up, while 18% returns | p99 of 783 ms |
| twice the limit across a change of committee | Blocks stayed full. The excess expired, for the lab shortens the replay window. |
| four validators on one core, offered up to 24,000 a second | They carried 7,172 a second under that, and 10,755 once it had ended. All was paid. |
| forecasts of a backlog of 40,000 beside two censors, with lives of 28 blocks, on four seeds | Nothing expired, now or before. |
| restarts of all and a partition, beside two censors, with lives of 13 blocks, on two seeds | On one, 1,541 expired, and none before. A starved leader had resigned between three windows of censors. |

## What stays

- **A few dozen of a large, short-lived backlog expire after a restart of all.** Thousands did, which was [bug 871](bugs/bug-871-a-restart-turns-a-backlog-away.md).
- **Throughput still does not level off.** In a profile of two validators that said `busy` to 75,000 lines a second, the largest part of that was copying, at a ninth, and writing the JSON about a tenth. So no small change mends it.
  To stop reading a stream during a refusal would. But its client would then have no quick answer, and its lines would expire in the socket. That was not built.
- **After a restart of all, short lives are noticed a block late.** Only final blocks are sampled, so behind a censor's small block the first honest one held 640, and the next 2,000. A censor whose block has one long-lived transfer should cost a block likewise, by the code. We saw nothing expire for that alone.
- **On a congested line, leaders give way more often:** 90 windows in eight forecasts of rising and sudden overloads, against 56. Each spends blocks of its backlog's life on one transfer. The overload's p99 was lower in seven of them, and two leaders in a row were skipped in none, against one.

## `capacity`

Of fourteen odd command lines, thirteen were refused with a reason, and none left a file. The last, and long slots, are [bug 870](bugs/bug-870-capacity-with-long-slots.md).

## The changed tests

| test | verdict |
|---|---|
| the queue by sender, against a model | Its rule is gone, but forwarders still take turns. That half is back, in `fair_queue.rs`. |
| the share for catching up | It had come to ask 19 of a small committee, beside a large one's 17. It now asks for the exact number. |
| `a_lost_window_halves_…` | Each case had been put behind an accident. The one that needs none is back. |
| `in_a_backlog_forwarders_get_…`, `a_full_machine_has_everybody_refused_…` | As strict, for the new rules. |
| urgency and the slow start | Their rules are gone, and the ramp's tests cover what is left. |
| `a_flood_of_short_lived_…` | It is still an expected failure. More seeds make it no easier. |
