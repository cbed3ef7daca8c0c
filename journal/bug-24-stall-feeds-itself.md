# 24. A stall fed itself

**How it showed.** A launch of 1,200 validators, 17 to a machine, [never made a block](twelve-hundred.md#a-stall-that-feeds-itself). In [`forecast-stall-feeds-itself`](../scenarios/forecast-stall-feeds-itself.toml), 400 on crowded machines
are split for 11 s while every vote is needed, and no block was final again.

**The cause.** In a stall each validator sent its votes to all every 260 ms, in up to two datagrams. Among 1,200 that is 9,500 a second, where the full load takes 6,500. After 10 s, one timeout added 3,200 pings and pongs.
Machines dropped what they could not send, and the votes that would have ended the stall were among it.

**The fix** applies where there are collectors and over 128 validators.

- Every 260 ms the votes go to the collectors. So a certificate that needs no fallback comes as soon as before.
- They go to everyone else in turn, once in 640 ms, mostly as one datagram. The turns go [by the clock](../crates/validator/src/rota.rs), so that a busy machine, which ticks late, does not fall silent.
- The round outlasts the stall only while the awaited slot is one that we had voted in, for it is in the way of the next block.
- Probes go out only while we wait for a block.

**Two more things among 1,200.** A round of probes took 38 ticks, and an answer counted for 800 ms. So with 61% answering, late ticks or a few lost pings hid a heal. Probes now go by the clock too, and an answer counts for two rounds.
And answers and pongs [have an eighth of the pace each](bug-22-pestered.md). That is enough: a stall's probes and questions are all answered, also beside 228 liars who ask without pause.

**The tests.** `a_stall_among_1200_costs_under_half_of_the_full_load` in [`consensus`](../crates/validator/src/consensus/tests.rs) and `among_1200_the_probes_show_a_heal_…` in [`peers`](../crates/validator/src/peers/tests.rs) fail without the fix.
`among_1200_a_stall_has_all_its_pongs_…` in [`replies.rs`](../crates/validator/src/replies.rs) is about the eighth.

**The first reproduction,** with the fix for bug 23 as well, recovers on its own seed and five fresh ones: 53, 31, 41, 40, 53 and 46 blocks, and no transfer unanswered. Just before these fixes it made 15, and left 11 unanswered.
Its machines still drop datagrams, and 39% is down, which is more than the two seconds are promised for. So outcomes take up to 6.1 s, and seeds 101 and 103 end with status 1, for a slot that was certified after 2.5 and 2.4 s; 101 also skips two leaders in a row.
In `forecast-crowded-stall`, where nobody is down, the slowest outcome takes 966 ms, where it took 4,422. With this fix alone, 1,200 idle validators, five to a machine and a fifth dead, were split for 5 s and healed: 595 ms.

**Real processes,** 132 on six cores. [The lab's page](../docs/lab.md#stalls-and-the-fleets-faults-on-one-machine) has the commands. One run each.

| | before | this fix | with that for bug 23 |
|---|---|---|---|
| `idle-stall`: urgent datagrams, of 1,480,000 allowed | 1,680,252 | 1,298,797 | 1,110,982 |
| `idle-return`, which barely fits, with slots of 600 ms: final after the heal | 4,803 ms, and it fails | 915 ms; void, for the generator was 11 ms late | 1,499 ms |
| the same: honest slots skipped | 15% | 3% | 7% |

In the last run all 132 voted again within 26 s of their restart, and each served all 138 final blocks. The faults of six `fleet-*` scenarios passed among 20 validators at 1,000 transfers a second, where no votes go round.

**The cost.** Fallback votes may wait up to 640 ms after a heal for the votes that they rest on, where it was 260. In a stall a peer is reported as silent after 1.4 s, where it was 0.8. No format changed.

**The end of a long stretch was quadratic,** which the same reading had suspected. Each block's proof lists all the later headers, and it was made afresh for each: 1.9 s of the core thread for 6,000 blocks, which are 40 minutes, and 10.6 s for 12,000.
The blocks of a stretch now [share one list](../crates/chain/src/receipt.rs), and only a block with transfers has it copied: 0.1 s and 0.3 s. The test is `a_stretch_is_listed_once_…` in [`held`](../crates/validator/src/blocks/held/tests.rs).

**Attacked.** The forecast was run again with the later fixes, on seeds 1, 101, 103 and 701 to 705. All recover, with 38 to 51 blocks, but three end with status 1. Seeds 103 and 704 certify a slot after 2,011 and 2,338 ms,
704 skips two leaders in a row, and 705 leaves one transfer unanswered. The two late slots come 9 s and more after the heal. The cause is the machines' limit, with every vote needed: without it those three
certify every slot within 642 ms and answer all. With it and no partition, they still drop 1.4 to 2.1 million datagrams, and take up to 1,983 ms. So that running chain does not quite fit its machines. It is not mended, and no promise covers it.
Among 40, `machines_at_their_limit_certify_within_two_seconds_…` is expected to fail. With 6,000 datagrams a second for ten validators, four seeds take 2.3 to 3.2 s and make 8 to 15 blocks; with 9,000 they take 0.8 s at most, and with 4,000 the chain does not launch.
`idle-stall` has a limit on a slot's certificate again, which a forecast meets with 1,199 ms. A real run of it, on cores that were far overloaded by other work, did not launch. On six idle ones it passed on `c711b68`, with 959 ms, and so did all six faults of the fleet.
`audit_all` has a test on a doctored record. That audit asks each validator for every header and proof, and a restarted one for eight whole blocks.
Only read, and nothing found: lost turns of the round, a restart in a stall among over 128, and the shared proofs.

## What stays open

**`idle-return` failed at its own size.** On `014f945`, 300 idle validators on 32 cores made no block in the four and a half minutes that the lab waits. It ran once, so its partition and its kill of all were not reached.
They took half a minute to hear 60% of the stake. Then all voted, but validator 1 heard between 9% and 86% of the stake, by turns. The machine's load was in the hundreds.
On `585631d`, before this fix and the words, the same launch made two blocks in its first 85 s, and was then stopped by hand. So both stall, and it is not known whether the new code is worse.
An earlier run of 300 on 32 cores did launch, on `136a673`. That build has not been tried on this machine. **The cause has not been traced,** and nor is it known whether a running chain of 300 fits there.

`a_launch_on_machines_that_are_too_small_is_only_slow` is expected to fail. It has the same symptom among 40, but for want of datagrams, so it may not have the same cause.
