# 311. Fault tests were loosened after they failed

**Partly fixed.** A model that read the tests' history up to 0.2.0, and wrote none of them, listed 27 that had been deleted, ignored, lengthened, made to retry or given easier input.
Another such model has read every line that has left a test, scenario, oracle or judge since `3bd97c64`, which is 0.2.0. It ran none of them. What has since been deleted with its subject has left these tables: the urgent limit, the upgrade from 0.1.0, and the vote of busy nodes.

**The cause.** They failed on busy machines, and the test was changed in place of the product. Several hid real faults: rotted shares, a follower with 100 ms for its second source, and addresses that counted as one.

## Restored

| test | now |
|---|---|
| Disks that are emptied faster than shares are remade | Back, and expected to fail |
| Rotted shares | Replaced by the tests of bug 202 |
| Five timed tests of crowds and of the lab | `./test` runs them alone, with their first limits |
| A follower's verdict with `wait_ms=0` | Runs among the rest, since the fix of 295 |
| `unpaid` after one run of a payout | No retry of the verdict. One test starts over only if its transfer expired before it began |
| Connections that read nothing | Its first addresses |
| The proxy's timeout | Has an upper bound |
| The simulator's excuse for lost blocks | Only once a volume is truly lost, though it then excuses all |
| A barrier beside a stale source | Ten blocks again, since the fix of [386](bug-386-stale-source-costs-slots.md) |
| A plain balance just after a receipt | Asked again, beside the one with no barrier |
| Two copies of a key that cannot hear each other | An expected failure again |
| The defence against retired keys | One timed test has the client as shipped, with honest nodes 1.5 s away |
| The blocks that begin an overload of a shared line | Played again in 24 seeds, and passes |
| A return over a thin line | All 24 seeds are judged. That showed two windows in a row that were skipped, which is a second expected failure |
| The forecast's count of skipped leaders | A partition spares only a leader whose side has under 60% of the stake, as in the lab's `connected_…` figures |
| A leader that is back from a pause; the overload of a line that drops | All 24 seeds, which pass |
| A sudden overload of thin links | All 24 seeds. The first four must pass under protocol 1, as before. Seed 17 skips two leaders in a row, which is an expected failure |
| Forecasts that are expected to fail | Each plays all its seeds, and any of them that is far worse than is known fails it |
| The forecasts in `./test` | They play [protocol 3 too](../pinned-scenarios.md) |
| `a_backlog_that_is_too_much_for_the_line_…` | Stalls of 20 and 30 s, and no transfer may expire |

The timed tests add about a minute, and need an idle machine.

## Loosened before 0.2.0, and still so

| what | how |
|---|---|
| The API's fuzzing | A request that leaves the node unwell fails only at its fifth try, and a 503 of `/health` is asked again |
| `crowd` and `overspender` | They run for 420 s, where they had 180 and 60 s to keep their memory from growing |
| `a_raised_block_limit_holds_…` | Its chain is in memory. It still failed once, which is unexplained |
| `in_a_stall_a_transfer_is_pending` | It gets `pending` only with `min_height=0`, and sends again after a 429 that took 500 ms |
| The long backlog on a line with little room | Four seeds of 24 must pass. **Others [miss its limit](bug-297-timeouts-grow-slowly.md),** which an expected failure plays |
| 90 scenarios | They pin protocol 1, and `suite` plays another only with `--protocol`. [Most have been played once](../pinned-scenarios.md) on protocol 3 |
| Most tests of lying nodes | Their clients have far more patience than the shipped one |
| The judge | B14 spares a slot that was skipped while its leader was cut off, and D25 lets `/v1/epochs` pass |
| The lab's streams | A validator that falls silent is not blamed for an unverified proof |

## Looser than in 0.2.0

| what | how | why |
|---|---|---|
| The lab's clients, in every scenario with faults | They send a failed or lagging validator's backlog again as fast as blocks can carry it, where they kept to twice the load. So fewer transfers expire, and B8 is easier to keep | [94](bug-94-slow-resending.md): the shipped clients do so |
| The judge's D25, and `a_restart_in_a_stall_still_gives_…` | A node with an old or empty disk may give a final block before it has caught up | [294](bug-294-final-blocks-refused.md) |
| The simulator's follower, and four tests of the real one | It must serve only with more than half of its sources sound, where half was enough. Its answers are judged more strictly | [280](bug-280-half-the-sources.md) |
| The function `members` of the program's tests | It calls `tidewater validators` again until a barrier passes, where one call had to succeed | [267](bug-267-retired-but-serving.md) |
| `a_line_that_validators_always_decline_…` | Its replay window is twice as long, which widens the margin for `unpaid`. It no longer retries | [233](bug-233-unpaid-on-a-liars-word.md) |
| The payouts' `stale_proxy` | It gives a current status between a barrier and its balance | [270](bug-270-stale-fee.md) |
| `a_line_that_is_to_be_paid_once_more_…` | Deleted with what it tested. `a_line_whose_very_transfer_…` is expected to fail in its place | [232](bug-232-shared-transfer.md) |
| `a_journal_signs_nothing_while_an_old_copy_…` | Deleted, though the guard is still there for journals of 0.2.0. `a_journal_signs_nothing_while_its_note_cannot_be_replaced` now tests it | [230](bug-230-lost-journal-pays-again.md) |
| `a_log_can_still_be_confirmed_after_the_boundary_…`, now `a_rebooted_validator_needs_no_operator_…` | Its seed needs no `confirm`, and requires that. No pinned seed confirms a log there | Its validator now resumes by itself |
| `far_behind_it_gives_what_it_holds_…` | The block that must be refused is far beyond the chain, where it was nine ahead | [294](bug-294-final-blocks-refused.md) |

## Written since 0.2.0, and then loosened

| what | how |
|---|---|
| `an_outage_lifts_a_cut_capacity_…`, `an_outage_keeps_the_capacity_…`, `a_first_loss_early_…` | Deleted with the rules of [292](bug-292-backlog-expires.md)'s first attempt. Nothing requires that blocks resume at what was carried before an outage, but forecasts require that its backlog does not expire |
| `an_urgent_backlog_gets_credit_at_once_…`, now `the_backlog_of_an_outage_gets_credit_…` | Its backlog fell from 2,000 to 1,200, and the credit that it requires from 800 to 250, as the rule was cut back |
| `a_payout_of_many_lines_is_resumed_…` | As an expected failure it had a replay window of 8, and it passes with 32. The window of 8 is played only with slow proofs, and is expected to fail |
| `removing_the_absent_lets_blocks_go_…` | As an expected failure it had disks with no measure of room, and it passes with ones that say that they are nearly full. It allows 4 new shares, where it allowed 49 |
| `a_one_round_certificate_that_comes_after_…` | As an expected failure it looked once, and it passes by waiting. It also looks after a restart |
| `a_rival_change_stops_later_readers_…` | It passes with a temporary folder that can be written. No test has a reader with none |
| `a_source_that_waits_for_each_transfer_…`, in Rust | 50 transfers, where it had 200, since [more batches were undone](bug-385-slow-source-expires.md) |
| The fixture's payout of 0.2.0 | It is finished with `--id` and `--claim-unmarked`, where its old command was enough |

`submit_finishes_a_run_that_died_…` was turned into a passing test of less, and is back beside that as an expected failure. Three tests of `transfer` had their timeouts raised to four seconds, and have one second again.

The other changes are as strict or stricter: they follow a renaming or a new option, or require the opposite of a mended fault. No scenario had changed by 0.3.0.
