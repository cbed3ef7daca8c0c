# The pinned scenarios, on protocol 3

**The problem.** Ninety scenarios and nearly all forecast tests pin protocol 1, for they were aimed at its leaders. So most of the evidence was of rules that no new chain has.

**The choice.** The files stay as they are. `./test` plays the forecast tests a second time with `FORECAST_PROTOCOL=newest`, and `suite --protocol` plays any scenario so. To seek new seeds that pass would have hidden what follows.

## The forecast tests

Of 58, these missed under protocol 3. All but the last are expected failures there, with a bound on how much worse they may get.

| test | seeds that miss under protocol 1 | under 3 |
|---|---|---|
| `transfers_that_are_about_to_expire_…` | 0 of 4 | 3 of 4: [bug 950](bugs/bug-950-a-run-is-one-job.md) |
| `the_backlog_of_a_partition_…` | 0 of 1 | 1 of 1, most likely the same |
| `the_blocks_that_begin_an_overload_of_a_shared_line_…` | 0 of 24 | 6 of 24, with up to a tenth of the blocks in two rounds |
| `a_sudden_overload_…` | 1 of 24 | 2 of 24 |
| `liars_who_forge_gaps_…` | 0 of 24 | 3 of 24, with up to ten smaller blocks |
| `badly_signed_words_…` | 0 of 24 | 2 of 24, with one leader skipped |
| `empty_forwards_cost_a_leader_nothing` | 0 of 1 | 1 of 1. That is the forecast's fault: without `cores` its inbox has no bound. A new test with `cores` passes under both |

Only the first was shown to follow from the protocol, and not from its leaders. The others were not traced. `a_flood_of_short_lived_…` misses in one seed under protocol 1, and in none under 3.
The forecasts in `known_issues.rs` miss under 3 as they do under 1, but that a return over a thin line skips no two leaders.
The second pass takes about 5,500 s of processor time, and playing every seed of the expected failures about 3,000 s more. That is under five minutes of 32 cores.

## The scenarios

Each was played once, on `60094963`. **Forecasts** played 46, and 40 passed. All six others miss under protocol 1 too:

| scenario | under protocol 3 | under 1 |
|---|---|---|
| `empty-forwards` | p99 of 6.7 s; it passes with `--cores 8` | 2.9 s |
| `mirage` | p99 of 4.4 s, against 3 | 3.3 s |
| `mislead` | p99 of 4.5 s, against 2.5 | 24.6 s |
| `repair-storm`, `forecast-choke-storm` | Their loads fill no block, which a forecast's storm requires | the same |
| `forecast-steep-storm-400` | No block was withheld: [bug 951](bugs/bug-951-the-storms-liar-gave-up.md) | the same |

The first three are meant for real runs, whose clients leave a slow home. Whether that explains `mirage` and `mislead` was not tried.

**Real processes** played 20: thirteen of the `audit-*`, `archive`, `floods`, `followers`, `followers-archive`, `join`, `mangle` and `moves`. The machine had a load of 90 to 180 on 32 cores, so only safety was judged. **None broke it,** and 15 passed whole.
`audit-flapping`, `audit-withholding` and `floods` had outcomes after 2.1 to 2.4 s. In `audit-power-cuts` 424 transfers expired. In `archive`, whose generator ran late, a third of the transfers were not paid. Played again at a load of 160, it paid under a tenth under either protocol.

**Not played:** those of 150 validators or more, but two of 400; the `fleet-*` and `junk*`; and the larger ones whose faults a forecast lacks.
