# 25. An overload outlasted its load

**Found** on `136a673` by the first check of the promises; and by an independent reader of our own notes and failing seeds.

**Mended in part.** An overload now ends with its load. Its first seconds still cost several leaders in a row.

**How it showed.** In the promise check's `burst-shared`, eight validators share a line that carries 900 transfers a second, and drops the rest with no queue. After 8 s at 6,000/s the chain never recovered:
74% of the slots were skipped, and 41,075 transfers got no answer. In `burst`, where each has a thin line of its own, it took about 35 s.

**The cause.** The controller lowered the network's capacity only if pings showed queues. So only the halving in a stall shrank blocks, and the first final block ended that. The slow start then went back to the *largest* recent block,
which was one that had begun the overload. And each lost window had all forwarders send again, with credit for four full blocks: in a forecast, the forwards alone were more than the line carried.

**The fix** is a ceiling that each validator reports with its capacity. Windows that are lost though their leaders sent put it at 1.25 times the usual block or a fifth of the one that failed, and it grows by 0.5% a slot while the backlog lasts.
Leaders reckon their queues by it, so forwarders hold back too. Loss, lateness and stalls can all be feigned by liars, so none of them can begin it. That takes the windows of a quarter of the stake, or more turns than liars get.

**The tests.** `a_backlog_does_not_bring_an_overload_back_on_a_line_that_drops_without_queueing` in [`forecast.rs`](../../testing/sim/tests/forecast.rs) is a short form of the first case, for which forecasts have learnt such a line.
Without the ceiling it leaves 18,451 transfers unanswered, and skips 36 leaders in a row. The rules, and what liars can do with them, are in [the controller's tests](../../crates/validator/src/flow/tests.rs).

**The first reproduction, rerun** on real processes, once each:

| | unanswered | leaders skipped, all in a row | slowest outcome | still broken |
|---|---|---|---|---|
| `burst-shared` | none | 4, as the burst began | 4.8 s | B5, B14 |
| `burst` | none | 4, as the burst began | 4.7 s | B5, B14 |
| `slow-workers` | none | 11, while the workers were slow | 5.9 s | B5, B14 |

No leader was skipped after that, and B3, B6, B8 and D17 held. A run of each before the ceiling was forgotten with its backlog skipped as many, and its slowest outcome took 6.0 s.

**The cost.** No format changed. A backlog drains more slowly where the machines had room, also after a fault that was no overload but lost as many windows. The longest wait of a transfer, in forecasts of seeds 1 to 3:

| | before | after |
|---|---|---|
| `burst` | 12 to 15 s | 14 to 21 s |
| `slow-workers` | 28 to 29 s | 38 to 40 s |
| `thin-links` | 45 to 58 s | 45 to 58 s |

`forecast-shared-steady` among 400 printed the very same before and after: no window is lost there. It was not run among 1,200.
One seed each of eleven other forecasts with faults or liars, such as `loiter-jitter`, `relapse` and `hiccups`, gave the same figures before and after.
These figures are from before the changes under "Attacked".

**What is left.** The first windows are lost before anyone can know the size that fails, and `a_sudden_overload_costs_no_two_leaders_in_a_row` shows it. These were tried on top of an earlier form of the ceiling, in forecasts of three seeds. None got below two in a row, so none was kept:

| tried | leaders skipped in a row |
|---|---|
| `thin-links` with none of these | 6 to 10 |
| a leader adds nothing to its block while its own send queue is 60 ms long | 5 to 11 |
| no block is over 1.5 times the largest of late, and 250 | 8 to 11 |
| both, and a ninety-sixth of the forwarders' credit for a rising load | 4 to 5 |
| `slow-workers` with none of these | 12 to 13 |
| reports may take the limit down to 50, and not 250 | 5 to 7 |
| and workers that are behind twice in a row retreat from what they carried | 3 |

On top of the ceiling as it is, the forwarders' credit for a rising load was made to shrink with the capacity. That left 6 in a row in `thin-links`, and helped neither burst.

One leader can also be skipped later, when blocks have grown back to what the line carries: at 44 s in `thin-links`, seed 1, as before.

**Attacked.** In forecasts among 4 to 400, mostly of one seed each. At first the ceiling started from the usual block alone, and so a chain with room to spare was left unable to carry a load that it could:

| transfers left unpaid | with no ceiling | at first | now |
|---|---|---|---|
| idle; 4 s at 20,000/s on links of 12 Mbit/s; then 2,000/s | none | 116,816 | none |
| the same on a shared line of 100 Mbit/s that drops | not run | 83,893 | none |
| idle; workers slow for 10 s; then 2,000/s | none | 17,324 | none |
| 400 validators on a shared line that drops: 700/s, 3 s at 20,000/s, then 1,000/s | not run | 20,800 | none |

So it now keeps a fifth of the block that failed, and does not begin if the blocks were tiny or the machines explain the loss. The tests are `a_chain_that_had_room_to_spare_…` and `workers_that_were_slow_on_an_idle_chain_…`.
That has a cost: after a burst of forty times what the line carries, a fifth was still too much, and 7 leaders were skipped in place of 4. A burst only a little over the limit, on an idle chain, may still leave blocks far smaller than they could be; that was not run.
On real processes `burst`, `burst-shared` and `slow-workers` again broke only B5 and B14. Their slowest outcomes took 4.5, 4.4 and 8.8 s, the last as the workers turned slow.
Among 400, 12 leaders were skipped both at first and now, the last about 16 s after the burst: small leaders must lose more windows before a ceiling begins. That is close to the 20 s that are allowed, and 1,200 were not run.

Nothing was found with repeated bursts, a steady load just under or over the line, a committee of 4, long partitions of 38% or 39%, repeated restarts of 90%, or a fifth crashed among 19% who withhold blocks.
Only read: liars and one honest leader who loses a window can begin a ceiling between them, which is then no lower than 1.25 times the usual block.

## The first windows

**One round.** The check of the promises found a block at the start of `burst-shared` that was final only in two rounds. It had lost pieces on its way to over a fifth of the stake.
`the_blocks_that_begin_an_overload_are_final_in_one_round` is expected to fail.

**A wary window: tried, and left.** A validator whose own clients have just doubled their load, and who gives up a block of over 1.5 times the usual, limits the next window to 1.25 times the usual at once.
Its forwarder meanwhile has no credit for a rising load, and forfeits credit for each datagram that is lost. In forecasts of six seeds each:

| | leaders skipped in a row | with it | slowest outcome, s | with it |
|---|---|---|---|---|
| `burst` | 2 to 5 | 1 | 1.8 to 4.9 | 1.4 to 2.1 |
| `burst-shared` | 4 to 6 | 2 to 5 | 4.0 to 6.1 | 2.3 to 4.2 |
| `thin-links` | 5 to 11 | 3 to 11 | 4.9 to 7.0 | 3.3 to 6.1 |
| `slow-workers` | 11 to 13 | the same | 3.7 to 13.5 | the same |
| 1,400/s, then 1,900/s, on the shared line | 1 to 7 | 1 to 10 | 1.9 to 6.3 | 1.9 to 6.9 |

It mends one case of five, and loses more windows in all on the shared line, 31 for 27. It also lets one liar's window shrink the next whenever the load rises, which was not attacked.

## What the ceiling broke

The attack also found two bugs that the ceiling had brought.

**A partition that comes and goes** counted as an overload, and each further spell as a relapse. After three spells of six cuts, blocks held 745 under a load of 1,200, and transfers waited 108 s. With no ceiling they waited 13 s.
Lost windows alone cannot tell the two apart, but the pings can, and a partition now wipes the count. After twelve cuts of 1.3 s, the p99 is back at 0.8 s within 3 s of the last heal (seeds 1 and 2).
`a_partition_that_comes_and_goes_…` in [`forecast.rs`](../../testing/sim/tests/forecast.rs) holds it to 2 s on 24 seeds. The case of three spells was not rerun. The pings are a sample, so a cut that is much shorter, or leaves barely two fifths silent, can be missed. That was not run.

**Liars who drop pieces, or a wire that loses 8%,** held the ceiling where an overload left it: waits of 112 s, against 50 s among liars who only censor. A loss counted as new if *any* recent block had lost less, and a validator's own blocks lose nothing.
Now it must be well over what an eighth of them lost, and over the last one's, so that a loss which stays is answered once. On the wire, 30 s after a burst of 4 s, the p99 is 1.8 s (seed 1). The case of 112 s was rerun only in the test's shorter form.

That was not enough. Liars who kept their losses rare made each look new: in seed 14 of `liars_who_drop_pieces_do_not_draw_out_…`, their own windows cost two retreats, and transfers waited 11.6 s, against 4.2 s among censors.

**So the ceiling no longer looks at lost pieces at all.** That test passes on all its 24 seeds. The tests of the retreat went with it, and so did the one that was expected to fail on that rule alone.

**The cost.** No format changed. An earlier forecast had lost ten more windows with no retreat. So we played two lines that drop, of 22 and 28 Mbit/s, with a backlog that lasts until blocks have grown back to what they carry, on six seeds each:

| the ceiling retreats | windows lost | beyond the longest row |
|---|---|---|
| from a loss that is new, as it did | 134 | 70 |
| only if two leaders' blocks both lost 25% too | 122 | 58 |
| never | 134 | 73 |

The loss of a step too far comes on slowly and unevenly, so the first rule took it for familiar. The second saved a little, but two liars who lead in a row could feign it, and so could relays under a cap. The test failed with it in seed 19.
[The windows that are lost so](bug-52-tight-line.md) are still open.

## Faults that were no overload

**How it showed.** The promise check's `chaos@851194` has pauses, kills, cuts and an 18% `withholding` liar, at 500 transfers a second. With the ceiling, blocks stayed at about 250, and 11,354 to 16,005 funded transfers expired. Without it none did.
Its `only` kept the judge from saying so. After the two mends above, 9,158 still expired in one run of two.

**The cause.** Every window that was lost though its leader sent counted, however small its block, and one block of over 250 among them was enough. A liar loses its own, so two more from any fault began a ceiling.
That left room for the usual load and the liar's windows, and none for the backlog.

**The fix.** A window counts only if its skipped block was seen to hold more than the usual one. An overload loses blocks because they are large, and other faults lose whatever is in flight.

**The test.** `cuts_and_a_liar_who_withholds_leave_no_transfer_to_expire` in [`forecast.rs`](../../testing/sim/tests/forecast.rs) cuts off 30% again and again at 1,000 transfers a second, on six seeds.
With the ceiling of `a14fd44` it fails with 7,680 expired. With the two mends above alone, the same forecast left 19 to 709 in four seeds of five. The rule itself is in [the controller's tests](../../crates/validator/src/flow/tests.rs).

**Rerun** on real processes: `chaos@851194` paid all 54,918, twice. `burst-shared` and `burst` paid all and broke only B5 and B14, as before, with slowest outcomes of 4.3 and 4.6 s.

**The cost.** No format changed. An overload that is only a little over the usual load is noticed later. In forecasts of 1,400/s and then 1,900/s on the shared line, 10 and 21% of the slots were skipped in place of 8%, and all was paid.
Four sharper overloads, among 8 to 20 and one with liars, gave the same figures as before on two seeds each. Large committees were not run.

**Attacked.** In forecasts among eight, with transfers that live 45 blocks. Of 24 random runs of kills and cuts with that liar, transfers expired in six before this fix, and in one after it (42 transfers).
Faults that stop the chain again and again build a backlog, and then lose large blocks too. When 42% were cut off for 0.8 s in every 1.3 s, up to 136 expired, and up to 1,568 when all were cut off from each other. Before the ceiling none did.
These were tried or weighed:

- Asking the pings for proof that a line drops. On the shared line nearly all of them came back while blocks were lost.
- Letting a small lost block count against an overload. That skipped more slots in the mild overload, and did not mend those cuts.

### Short cuts

**The cause.** The pings did show those cuts, but the rule for a partition looked only at those that were one to two seconds old, and wanted two fifths of them silent, among others that were answered.
A cut of 0.8 s fills too little of that sample, and one of all from all has no such contrast.

**The fix.** A lost window counts neither way if the pings of the last two seconds show a gap. In an overload nearly all pings come back, if late.

**The test.** `short_cuts_that_stop_the_chain_…` now passes. Nothing expired in 24 seeds of it, nor in 12 each with all cut off from each other, with 30% cut off, and with 40% killed again and again. Before, transfers expired in two and in four seeds of six of the first two.

**Rerun** on real processes, once each on busy cores, with no retreat for lost pieces either. `burst`, `burst-shared` and `slow-workers` paid every transfer, and skipped no leader later than 2 s after the fault's end.
All broke B5 and B14, as before. In `slow-workers` nothing was final while the workers were slow, for 12.5 s, which breaks B11 too. B11 held in one run without these changes, and in one with most of them. Forecasts show that stall in five seeds of six, both before and after.

**The cost.** No format changed. Liars who answer no pings can feign a gap now and then, which puts a ceiling off. Large committees were not run. A fault that loses three large blocks and silences under a quarter of the stake is still taken for an overload. These were tried:

- Counting such a window as a quarter. With all cut off from each other, 1,886 expired in one seed of twelve.
- The gap in place of the rule for a partition, or a gap by the number of silent pairs alone. Each left a seed of twelve in which 47 to 109 expired.
