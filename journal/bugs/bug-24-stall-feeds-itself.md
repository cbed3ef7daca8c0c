# 24. A stall fed itself

**Found** on `136a673` by an independent attacker of stalls; and by an independent reader of our own notes and failing seeds.

**How it showed.** A launch of 1,200 validators, 17 to a machine, [never made a block](../twelve-hundred.md#a-stall-that-feeds-itself). In [`forecast-stall-feeds-itself`](../../scenarios/forecast-stall-feeds-itself.toml), 400 on crowded machines
are split for 11 s while every vote is needed, and no block was final again.

**The cause.** In a stall each validator sent its votes to all every 260 ms, in up to two datagrams. Among 1,200 that is 9,500 a second, where the full load takes 6,500. After 10 s, one timeout added 3,200 pings and pongs.
Machines dropped what they could not send, and the votes that would have ended the stall were among it.

**The fix** applies where there are collectors and over 128 validators.

- Every 260 ms the votes go to the collectors. So a certificate that needs no fallback comes as soon as before.
- They go to everyone else in turn, once in 640 ms, mostly as one datagram. The turns go [by the clock](../../crates/validator/src/rota.rs), so that a busy machine, which ticks late, does not fall silent.
- The round outlasts the stall only while the awaited slot is one that we had voted in, for it is in the way of the next block.
- Probes go out only while we wait for a block.

**Two more things among 1,200.** A round of probes took 38 ticks, and an answer counted for 800 ms. So with 61% answering, late ticks or a few lost pings hid a heal. Probes now go by the clock too, and an answer counts for two rounds.
And answers and pongs [have an eighth of the pace each](bug-22-pestered.md). That is enough: a stall's probes and questions are all answered, also beside 228 liars who ask without pause.

**The tests.** `a_stall_among_1200_costs_under_half_of_the_full_load` in [`consensus`](../../crates/validator/src/consensus/tests.rs) and `among_1200_the_probes_show_a_heal_…` in [`peers`](../../crates/validator/src/peers/tests.rs) fail without the fix.
`among_1200_a_stall_has_all_its_pongs_…` in [`replies.rs`](../../crates/validator/src/replies.rs) is about the eighth.

**The first reproduction,** with the fix for bug 23 as well, recovers on its own seed and five fresh ones: 53, 31, 41, 40, 53 and 46 blocks, and no transfer unanswered. Just before these fixes it made 15, and left 11 unanswered.
Its machines still drop datagrams, and 39% is down, which is more than the two seconds are promised for. So outcomes take up to 6.1 s, and seeds 101 and 103 end with status 1, for a slot that was certified after 2.5 and 2.4 s; 101 also skips two leaders in a row.
In `forecast-crowded-stall`, where nobody is down, the slowest outcome takes 966 ms, where it took 4,422. With this fix alone, 1,200 idle validators, five to a machine and a fifth dead, were split for 5 s and healed: 595 ms.

**Real processes,** 132 on six cores. [The lab's page](../../docs/reference/lab.md) has the commands. One run each.

| | before | this fix | with that for bug 23 |
|---|---|---|---|
| `idle-stall`: urgent datagrams, of 1,480,000 allowed | 1,680,252 | 1,298,797 | 1,110,982 |
| `idle-return`, which barely fits, with slots of 600 ms: final after the heal | 4,803 ms, and it fails | 915 ms; void, for the generator was 11 ms late | 1,499 ms |
| the same: honest slots skipped | 15% | 3% | 7% |

In the last run all 132 voted again within 26 s of their restart, and each served all 138 final blocks. The faults of six `fleet-*` scenarios passed among 20 validators at 1,000 transfers a second, where no votes go round.

**The cost.** Fallback votes may wait up to 640 ms after a heal for the votes that they rest on, where it was 260. In a stall a peer is reported as silent after 1.4 s, where it was 0.8. No format changed.

**The end of a long stretch was quadratic,** which the same reading had suspected. Each block's proof lists all the later headers, and it was made afresh for each: 1.9 s of the core thread for 6,000 blocks, which are 40 minutes, and 10.6 s for 12,000.
The blocks of a stretch now [share one list](../../crates/chain/src/receipt.rs), and only a block with transfers has it copied: 0.1 s and 0.3 s. The test is `a_stretch_is_listed_once_…` in [`held`](../../crates/validator/src/blocks/held/tests.rs).

**Attacked.** The forecast was run again with the later fixes, on seeds 1, 101, 103 and 701 to 705. All recover, with 38 to 51 blocks, but three end with status 1. Seeds 103 and 704 certify a slot after 2,011 and 2,338 ms,
704 skips two leaders in a row, and 705 leaves one transfer unanswered. The two late slots come 9 s and more after the heal. The cause is the machines' limit, with every vote needed: without it those three
certify every slot within 642 ms and answer all. With it and no partition, they still drop 1.4 to 2.1 million datagrams, and take up to 1,983 ms. So that running chain does not quite fit its machines. It is not mended, and no promise covers it.
Among 40, `machines_at_their_limit_certify_within_two_seconds_…` is expected to fail. Before [the second fix](#crowded-machines), with 6,000 datagrams a second for ten validators, four seeds took 2.3 to 3.2 s and made 8 to 15 blocks; with 9,000 they took 0.8 s at most, and with 4,000 the chain did not launch.
`idle-stall` has a limit on a slot's certificate again, which a forecast meets with 1,199 ms. A real run of it, on cores that were far overloaded by other work, did not launch. On six idle ones it passed on `c711b68`, with 959 ms, and so did all six faults of the fleet.
`audit_all` has a test on a doctored record. That audit asks each validator for every header and proof, and a restarted one for eight whole blocks.
Only read, and nothing found: lost turns of the round, a restart in a stall among over 128, and the shared proofs.

## Three hundred on one machine

`idle-return` has been launched three times at its own size, 300 idle validators on 32 cores, all before the fix below.

| | |
|---|---|
| first | No block in the four and a half minutes that the lab waits. They took half a minute to hear 60% of the stake. Then all voted, but validator 1 heard between 9% and 86% of the stake, by turns. The machine's load was in the hundreds |
| second | It launched, and was stopped after 75 s for profiling. The machine was about 78% busy: core threads 22%, receiving 21%, votes 15%, the lab's links 12%. It carried about 300,000 datagrams a second, with no errors of receive buffers |
| third | It ran whole and passed: 391 of 391 transfers final, a block every 636 ms, every slot certified within 939 ms, a final block 1,343 ms after the heal, and 5.3% of honest slots skipped. Its report was not kept |

The first was on `014f945`, and the others on `26fd262`. On `585631d`, before this bug's first fix and the words, a launch made two blocks in its first 85 s, and was then stopped by hand. One on `136a673`, on another machine, did launch.
So a running chain fits that machine, and one that has stalled need not recover. **The failed launch itself was not traced.** The next section mends the same symptom in smaller clusters.

**After that fix,** on `64bdf14`, one launch passed: 391 of 391 final, a block every 516 ms, every slot certified within 568 ms, a final block 256 ms after the heal, and 0.7% of honest slots skipped.
That was on another machine of 32 cores, with no control, so it does not show that the failed launch is mended.

## Crowded machines

**How it showed.** Found by the lab's own run above, and then in a forecast: 40 validators whose machines send 400 datagrams a second for each made no block in a minute.

**The cause.** Every wait was fixed. Once a queue made things late, they were taken for lost: each validator sent 500 datagrams a second at first, and 800 once stalled, mostly probes, pongs, repeated votes, and certificates for those who asked.
So the queue stayed full, and every block missed its deadline. The signs of overload that existed are looked for only under load, and slow only one kind of asking.

**The fix.** Pongs show the queue, and [all that is repeated is spaced out by it](../../docs/design/flow.md#crowded-machines). Deadlines allow for it too.

**The tests.** `a_launch_on_machines_that_are_too_small_is_only_slow` and `liars_with_most_of_the_keys_…` were expected to fail until then. `liars_can_neither_feign_a_queue_nor_lengthen_one` and `a_queue_spaces_probes_out_…` are about the gauge.

Forecasts among 40, seeds 1 to 12 of each test's scenario. The figures are medians.

| | before | after |
|---|---|---|
| the launch | none of twelve launches | all do: 36 blocks in 36 s, with 37% of the slots skipped |
| 39% down and a split: blocks; seeds with a certificate after 2 s | 19; 9 | 47; 1 |
| pestering liars: p99; slowest certificate | 2.7 s; 1.4 s | 2.4 s; 1.0 s |
| the same with most of the keys: p99; slots skipped; unanswered in all | 14.3 s; 64%; 13,563 | 4.2 s; 3%; none |

**Real processes,** 48 idle validators on two cores for 30 s. Other work shared those cores, so these runs are only a rough guide.

With the fix nearly as it is now, 43 blocks were final and all 143 transfers; `26fd262`, at the same time on two other cores, made 6 blocks and left 128 unanswered.
With eight collectors and a busier machine both did badly: 8 blocks against 2. With that same build, `forecast-stall-feeds-itself` among 400 made 51 blocks, answered all, and certified every slot within 1,596 ms.

**The cost.** While there is a queue, a lost datagram is made good up to 16 times later, a dead peer is reported as silent that much later, and a dead leader is waited for up to 1.2 s longer, before timeouts grow. A network that is only slow looks the same.
A heal must be seen in four pongs first; four liars of any stake can put that off until a fifth of the stake has answered. No format changed.

An independent tester found that a queue never ended at a validator with 45%, if 38% went during a slow spell: their late pongs stayed among the latest, and those who were left held under a fifth. An outcome then took up to 4.3 s, against 0.9.
A pong now counts for 3.2 s. `the_late_pongs_of_peers_that_have_gone_keep_no_queue` failed before. The tester's case now takes 0.8 s.

The same tester had round trips step from 10 to 290 ms, which passed for a queue for 30 s. Dead leaders were then not skipped ahead, and an outcome took up to 3.7 s, against 1.1. A pong within 400 ms is now on time, and that case takes 1.0 s.
`a_longer_route_within_the_longest_round_trip_is_no_queue` failed before. `liars_can_neither_feign_…` had made its queue of such pongs, and now makes it of later ones.

**Tries that failed.**

- The first gauge was the *least* lateness of a fifth of the stake's pongs, or our own late ticks. It mended the forecast's launch, with 80% of the slots skipped. But on real processes the least was often nothing while the median was 1 to 10 s, and ticks were only 20 ms late.
- With the queue added to a timeout after its stretch, and the wait for collectors multiplied by it, seed 110100281 had nothing final for four minutes of a crawl. Timeouts grow with each one that expires, and fewer did. The stretch now multiplies the queue too.

## What stays open

First sendings are not spaced out: a leader still makes a block in every slot of its window, and every piece, word and vote still goes out. Machines that cannot carry those make hardly any blocks.
With 300 datagrams a second for each of the 40, four seeds made 1 to 11 blocks in 36 s, and with 200 they made 1 to 3. `machines_that_are_far_too_small_make_a_block_every_three_seconds` is expected to fail.

Four keys can hold the median of the latest seven pongs by repeating theirs, and so keep a queue until a fifth of the stake has answered on time. An independent tester found that by reading.
`four_keys_of_a_hundred_cannot_hide_the_end_of_a_queue` is expected to fail: after 19 prompt pongs the queue is still 1.2 s. No fix has been tried.

Nothing of this has run among 300 real validators, or been forecast among 1,200. There the poll needs pongs from two fifths of the stake, which takes about ten seconds without probes.
