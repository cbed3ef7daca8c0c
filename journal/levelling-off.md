# Making overload level off

**The problem.** Among 1,200 real validators the chain collapsed, and no block had been throttled. The controller saw its workers and its disk, but what ran out was sending, in a queue outside the process. Its one rule for that,
a third of the pieces lost, came too late. And under a cap on relays, liars with many keys could meet it for ever ([`mislead-capped`](../scenarios/mislead-capped.toml): 238,657 transfers of 400,000 unanswered).
Ten seconds of too much load on links of 5 Mbit/s left the chain nearly still for half an hour.

All figures are forecasts, one run each, unless they say otherwise. "Shared" is five validators to a machine, behind a queue of 2,000 datagrams.

## What to watch

| signal | against it |
|---|---|
| lost pieces, counted by the relays' stake | A bad wire loses as much, and `bad-links` has one. Not built. |
| the round trip above its floor | A wire that has just become slower looks the same until the floor is forgotten. That was [the old throttle's fault](overload.md). Not built. |
| **the difference between two round trips to one peer** | It needs no floor. But it shows at loads that do no harm, and jitter looks the same. |
| that difference alone, from 15 ms | It depends on the size of the bursts more than on the load. 30 validators on machines of 16,000 datagrams a second were held to 9,700/s, with no loss at all. Not committed. |

So a retreat takes both queues and harm. `mislead-capped` then has nothing unanswered, and a p99 of 1,877 ms. `bad-links`, on real processes on a machine that other work kept overloaded, gave a p99 of 1,926 ms on its own seed
and 1,896 to 2,089 on five fresh ones, where it had been 2,896. Our own send queue needs no guessing: the node says how long its oldest piece has waited.

## Four things that mattered more than the signal

- **The rate, not the size.** After a lost window a full block left in 160 ms, at 2.5 times the rate that its limit stood for. That overflowed the machines and cost the next window too. At 1.25 times, `forecast-shared-return` (its first 28 s)
  had a p99 of 4,309 ms and two leaders skipped, where the whole of it had had 22,146 and six. The early start came in between, and has a part in that.
- **A hole between two repairs.** A leader dealt a slice again when two fifths of it were lost, but at a third no peer can rebuild it. Most leaders that were skipped at a moderate loss had a slice in between. The threshold
  now follows what the slice can spare, and only the pieces in doubt are dealt again.
- **[The leader's answers to forwards](late-is-not-lost.md)** filled its own queue.
- **A plain rule.** On the thin links only the leader of the moment is overloaded, so a quarter of the stake took 20 s to report it. Halving the limit while nothing becomes final cut that to 6. All 50,000 transfers were then paid
  within the minute, and the p99 after it was 739 ms. The first seconds still cost eight leaders in a row, and one slot of 2.8 s. A test in `testing/sim/tests/forecast.rs` plays it.

`forecast-shared-overload`: 1,200 validators offered 48,000/s on machines of 40,000 datagrams a second, seed 77.

| | final a second | honest slots skipped | slowest outcome | datagrams dropped |
|---|---|---|---|---|
| 7367ab1: harm is a quarter lost, growth a sixteenth | 26,455 | 15.7% | 3,262 ms | 62 million |
| just before 521329c: a tenth lost, growth of 250 among queues, no more pieces for that tenth, the two mends above, and fewer witnesses | 45,476 | none | 862 | 13 million |

With the step that is told of below, and 66,000/s offered for 12 s on fresh seed 4120, those machines carried 46,246/s. No leader was skipped, and every slot was decided within 899 ms.
Their best steady rate was not searched for; losses pass a tenth at about 50,000/s.

`bench-surge` could not be run for real, and its forecast misses: the slowest ten blocks carried 46,919/s and two leaders were skipped. There each refused client tries again in every slot, as an event of its own, and after 17 s that
fills the core thread. The controller does not watch that thread.

## What liars can still do

We took queues for proof that the network is busy, and so let a single leader's lateness or loss set off a full retreat. But with 30 ms of jitter there always seem to be queues, and a liar who loitered held blocks below the load
([`loiter-jitter`](../scenarios/loiter-jitter.toml): a p99 of 12,476 ms, against 2,904 without jitter). What one leader can feign now costs only a small step, which gives 3,682.

Relays that drop a tenth of the pieces can still halve the blocks, wherever there are queues or jitter. That is so among 1,200 on shared machines under load. We found no count of loss that tells them from a full queue, when each relay has
three pieces in a block. The price of the bound is that outside queues which cannot carry even half a block are met only slowly, by lateness.

Under a cap, liars with many keys can also drop more than the lean code spares. While a report needed two leaders' blocks to show that, `mislead-capped` lost one or two honest leaders
on each of seeds 1 to 6. That caution guarded nothing, for relays with a fifth of the pieces can have the most redundancy whenever they like. Now one block is enough, and those seeds lose none.
Their liars begin before the load does. Liars who wait until the code is lean again can still cost the first leader that they strike a slot, and among queues the second too.
