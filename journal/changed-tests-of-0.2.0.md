# The changed tests of 0.2.0, reviewed

A changed fault test must be as strict as the old one, and someone who did not write the change must check that. This is a model review, by a reader who wrote none of the code or the check.
It covers `promises/` since `1a4f1dd`, the existing tests that `8e0cc06a` changed, and three that were changed last. A verdict is from reading, unless it gives a figure. [The earlier reviews](audit-of-0.1.0.md#changed-tests) have their own page.

**No older scenario has other faults, times or rates, and no rule was removed. But B11 has a new excuse, and stale reads are tried less than before.**

## B11's new excuse

The judge no longer counts a halt while every validator's disk is rolled back. Only `snapshots-of-all`, `snapshots-of-all-booted` and the new `anchors` do that.

**It is stricter than the old check, and looser than the promise.** The old `only` of the first two left B11 out altogether, so they would have passed with a chain that never resumed. Now it must resume within 10 s of the latest disks' return.
The halt itself is right, for no running node has the latest blocks, and to go on would lose receipts (B19). But B11 as worded covers old disks, and the list does not mention the excuse. So [the audit](first-audit-of-0.2.0.md) gives those halts too.

- The excuse is dated by the side client's orders, which come 2 s before each kill. It so begins 2 s early, which cannot hide a halt of 10 s that had not already lasted 8.
- A scenario that rolled all disks back and never put them back would be excused to its end. None does.
- D59 depends on it, through `means` in `anchors`.
- Where operators are played, B11 measures how soon the scenario has them confirm. B16 is what shows that wait.

## The check's other changes

| change | verdict |
|---|---|
| `only` cannot leave out B8, B11, B15 or D52 to D57 | Stricter |
| B8 is decided in every run, however short a transfer's life, and whether or not the run ends calm | Stricter. A break of B8 may so be new to the table and not to the system |
| `backup-fork` must pay every transfer | Stricter, with the same faults |
| Fourteen scenarios say `protocol = 1` | As strict: they keep their leaders. **What is left:** every older scenario with a liar is among them, so only `chaos` and `short-cut-off` have a lying validator under protocol 2. The other scenarios now have other leaders, and no longer try protocol 1 |
| `balance --proven` is given `--min-height 0` | As strict, for that is what the command did before. Its new default, which waits for a snapshot, is not tried |
| The side client's plain requests for a balance are unchanged | **They try less than they did.** A node whose last block is old now refuses them, or passes a barrier first. What it answers from the blocks that it has takes `min_height=0`, which B18 and D57 are never tried with. Requests with a recent `min_height` are judged |
| The forger gives a false balance of height 1 | Harsher: it used to pass on a true one |
| The judge knows a balance by the slashes in its path | Stricter: one with a query is now judged too |
| A reboot removes the validator's folder of anchors | Stricter: each anchor must be found, where one was enough |
| The side client asks for barriers and balances in every scenario | Harsher: it takes more of each run's cores, so a time compares only roughly with one of 0.1.0 |
| `--safety-only` | It drops verdicts only when asked, and the whole check does not ask |
| `doctor.py` | Stricter: every old case is kept, and the record must be sound before it is spoilt |
| The notes on D6 and D8 | They are the two decided changes. No rule is eased for either |

The new rules have three gaps. D55 and D56 judge only the calls that succeed, so a client that nearly always failed would keep them. D57 is tried only after pauses of over 11 s, where it says 10.
And D60's "before it votes" is seen only if the copy's vote conflicts with the first's.

The whole check, on `858dda93`, showed a fourth, which reading had missed. D58 takes a node for healthy unless a status says otherwise. In `hung-disks` the follower's status was `busy` and its `/health` 503, and the judge called that a break. [The rule has since been replaced](#the-checks-own-changes).

## The anchor's tests, changed in `8e0cc06a`

| change | verdict |
|---|---|
| `an_anchor_on_a_device_outlasts_a_reboot_and_tells_copies` imitates the reboot by another boot id, and no longer by a copy of the file | **The old test became wrong,** for a copy must now vouch for nothing, which a new test requires. The new one is closer to a reboot. **But where the user may not mount, it has no reboot at all,** and passes on a plain restart, with a line on stderr. Four of the new tests skip in the same way |
| `an_upgrade_takes_over_from_a_named_anchor_…` is given 0.1.0's link, for a device that the config no longer names | **It asks less, rightly.** The case without the link must now be refused, by `an_upgrade_does_not_believe_a_device_…`, for the key may have voted on another folder. The changelog says to keep the config's line |
| `copy_mark` builds a mark in 0.1.0's layout | As strict. It had copied today's bytes, which now differ |
| `does_not_start` | Stricter: it also fails if the validator answers meanwhile |
| `a_device_is_refused_on_the_file_system_…`, now `a_link_to_the_file_system_…` | Stricter: with the setting off too |
| `obey` accepts a command on `/dev/shm/tidewater-` too | As strict in effect: that assertion only guards what the test runs, and the validator must still vote afterwards |

## Three tests that were changed after a failure

| change | verdict |
|---|---|
| In `a_banned_validator_sends_its_clients_elsewhere`, the faulty validator's whole blocks are lost too | As strict: no assertion has changed, and the fake only closes one more way for the transfer to leave. That this caused the one failure is likely, and not shown |
| The made-up descendants in two TypeScript tests of long proofs have later slots and heights | **The old fixtures became wrong,** for such a proof is now refused before it is hashed. The lengths, limits and assertions are the same |

## What the documents promise, and the list lacked

These are now D75 to D90 in [the list](../promises/PROMISES.md).

| promise | source |
|---|---|
| **A plain balance or look-up is at most six slots out of date.** D52 to D58 bound it only after a start or a pause | docs/reference/api.md, Up-to-date reads |
| A proven balance is the current one, by default. D55's words cover it, but no request tries it. `receipt` fails where it cannot be up to date | CHANGELOG.md |
| **Every path of the signature code gives the same verdicts.** All validators of a run use the same path | SECURITY.md |
| Under protocol 2, dates come right once wrong clocks are set, and a date in doubt has both its ends shown | docs/design/time.md |
| A follower's statement says `catching_up` beyond its next block | docs/guide/follower.md |
| A follower passes transfers through a proxy that buffers, and is unhealthy while it can pass none | docs/guide/follower.md |
| No status, log or error shows a URL's password or key | docs/guide/follower.md; CHANGELOG.md |
| The clients work behind a load balancer, and with dead addresses or a silent name server | CHANGELOG.md |
| Barriers cost a validator at most 1,000 datagrams a second each way, however many ask | docs/guide/follower.md |
| An anchor on a device outlasts a reboot, and a copy of it vouches for nothing. The lab's keys keep their anchors in shared memory, so D59 does not try `/run/tidewater` either | docs/design/restarts.md |
| A validator can go back to 0.1.0, and a 0.2.0 client pays through a 0.1.0 node. `upgrade` tries the second, though D65 does not say it | CHANGELOG.md |
| SIGHUP ends no node; a killed `keygen` leaves no file; the status says when blocks are lost | CHANGELOG.md |

## A control for the unanswered transfers

The check left 56,820 transfers of `cut-off` unanswered, and 7,564 of `liars`. To tell a slower release from a starved machine, the lab ran both scenarios on both releases at once, with the same leaders, three cores each, and no side client. It was one run each, beside a build, and the host took 35% of the processor.

| p50 / p99 in ms; the generator's lag at p99 | 0.1.0 | 0.2.0 |
|---|---|---|
| `cut-off` | 6,330 / 28,534; 7,458 | 647 / 1,183; 32 |
| `liars` | 867 / 3,064; 16 | 870 / 2,733; 18 |

Nothing went unanswered, and all four runs' times are void. So 0.1.0 falls as far behind on starved cores, and nothing points to slower receipts. This does not replace the check's verdict.
It also leaves out the side client, whose new barriers and TypeScript reads share those three cores. `hundred`, `pester` and the tills had no control.

## The second review

Another model, which wrote none of the product, read the changes in the sections that follow against `03a72917`. Every verdict is model-reviewed, and is from reading unless it gives a figure.
It also listed every test function that is gone, and every assertion and `#[ignore]` that has changed. No scenario's faults, times, rates or expectations had changed.

| change | verdict |
|---|---|
| The lock in `sockets.rs` | As strict. No assertion or wait has changed, and both tests that start a child take it. A port that the product failed to free would still fail the bind. Another program can still take the port in between |
| Block limit: `SlowStart`, `Report::WELL`, the config's range | As strict. The lab's checker takes the limit from the genesis, and a new test refuses a block of one transfer more |
| Block limit: the field proof lets a sum wrap | **It asks less, rightly.** It lets a constant be lost, in a left shift and a multiplier's input too, which the row does not say. The model still drops those bits, so the theorems on values would show a harmful loss |
| Downloads: `catch_up_share` | The tests went with their mechanism. **No unit test now has those who catch up yield before blocks shrink;** the new one covers only the budget |
| Downloads: the hellos among 1,200 | **The old test became wrong,** by a choice that costs time: a lost hello is made good within 2 s, and no longer at once. The new one also bounds them from above |
| Restarts: `lifecycle`, the forfeited windows, `late_votes` | As strict for the new rule, which they require at once. A new test has both sides of its threshold. Three call `take` and then wait 600 ms, so they no longer say when it resumes |
| Restarts: the pre-vote's tests | As strict, with forged and doubled pre-votes besides |
| Restarts: nine expected failures pass | Stricter, with the same seeds and limits |
| Restarts: known issue 107 | **Less strict in effect: an open bug has no failing test.** The seeds pass by chance. The row says so, and the known issue stays listed |
| Restarts: a leader that is back from a pause | Stricter than an expected failure. But nothing runs `--ignored`, so 22 of its 24 seeds are played only by hand |
| Restarts: `second_word`; the oracle's excuse | Stricter. The oracle takes the window from the validator's own record, so a record that claimed too much would excuse itself, as far as the old excuse did or further |
| Restarts: liars withhold pre-votes; twins | As strict. The scripted attacks' `withhold` drops sums of pre-votes as it drops certificates. The twins' change is in the validator, behind `share_key`, which only the tests' liars call |
| Lanes: the floor's order, and `Rest` | The tests went with their mechanism, and the two on closing have the same cases. `endless_newcomers_starve_nobody` is written anew for lanes ([reviewed below](#the-last-reading)). **No unit test replaces** the bound on what doubtful checks may cost. `crowd` and `floods` try those from outside |
| Lanes: bugs 140 and 142; the merchant's one batch; the ban's pong | Stricter: at most 1,000 of 8,000 may overtake, on real threads; one batch for twelve; one more assertion |
| Clients: the TypeScript liar | As strict: its answer is still just over the client's limit |
| Intake: a repeat is taken twice | **It asks less, by design.** A repeat now costs the leader a place in its queue and a trial, and no test bounds that cost |
| Epochs: the two tests of a later epoch | As strict, and closer to a real start |
| Epochs: a boundary block counts as certified | As strict without a change of committee. The rule compares slots only, so it would pass a rival block in the boundary's slot as a parent |
| Congestion: the unit tests of `flow` | 17 stand where there were 36. The thresholds of a fifth and a quarter, feigned loss and stalls are covered again. Nothing at that level replaces those on short cuts or on a relapse, which the forecasts keep |
| Congestion: three expected failures pass, two on 4 seeds of 24 | As strict in their limits, and fewer seeds hide nothing: **all 24 of both pass** on `bdeef6a8`. At most one leader in a row was skipped, where two fail, and at most 6.9% of the slots, where over 8% fails |
| Congestion: machines of 2,000 datagrams a second | The workload changed after a failure, but the test is of the forecast's own queue, and still has both outcomes. As strict for that |
| Congestion: `assert_nothing_expires`; the liar's blindness; remaking | As strict: the same six seeds; a stronger liar; a message that is gone |

These changes had no row.

| change | verdict |
|---|---|
| With a change of committee, the simulator runs no archive, owes none, and sets no floor on a restarted validator's height. It times slots only in the last epoch | No older seed is affected. **But the seeds from 3,000,000 check less than the others:** neither old blocks, nor that a returning validator has caught up by its peers' answers |
| The forecast's cost of AVX2 signatures is a quarter more than is now measured | Harsher, and kept so that the tests of slow machines stay as they were |
| A test of repair no longer asserts the demand, and two set the price of bulk by hand | The demand is gone. What is served is asserted as before |

## The check's own changes

The second reviewer wrote these, so a third model read them. D58 still needs a node's own word that it is unhealthy, and B11's excuse is narrower than it was. Of the new promises it read only the rules for D71, D72, D75 to D78 and D84.

| change | reason |
|---|---|
| D58 also takes a node for unhealthy when its `/health` is 503, unless a status within a second of that says healthy | The rule was wrong in `hung-disks`, where no status came. A node that says healthy, or says nothing, is judged as before |
| B11's excuse ends when the latest disks are put back, and is void if they never are. The list now says that the halt breaks B11's words | The halt is right, for no running node has the latest blocks. But the old sentence read as if B11 held, and an excuse without an end could hide a chain that never resumes |
| D66 to D84, with seven scenarios and thirteen doctored records. `burst`, `burst-shared`, `slow-workers` and `upgrade` gain a `means` line | New promises. No older scenario has another fault or request |

Two trial runs of `payouts` showed faults of the scenario itself, before the whole check. In the first no payout was funded, so D67 now requires one that is finished.
In the second the script went on after a true status 1, and the judge called the later payments a break of D66. The script now gives up there.

## Changed with the block limit

| change | reason |
|---|---|
| Two tests of `SlowStart` expect 100,000 where no stall limits it, not 24,000. `Report::WELL` is 100,000, so tests name 24,000 in its place | The chain's limit is now applied after both. The pinned bytes are the same |
| A config's `block_transfers` is refused above 100,000, not 24,000 | That is the highest limit of a chain |
| The field proof's check that no bit is lost lets a sum wrap, if what is lost is the same for every input | [Floats' bits are summed as integers](signatures-in-floats.md), and their exponents wrap. The theorems on values and bounds, and the four that must fail, are unchanged |

## Changed with the pacing of downloads

| change | reason |
|---|---|
| Three tests of `Flow::catch_up_share` are gone, and `the_budget_for_old_blocks_shrinks_as_live_blocks_fill_their_room` is new | The share is no longer guessed from pings and demand |
| `one_of_twelve_hundred_who_has_messages_for_all_…` expects one hello for each peer in the first second, and two within two seconds. It asked for at least three in the first | Those repeats came before any answer could, and were much of the storm |

## Changed with the signing state and the pre-vote

| change | reason |
|---|---|
| Six unit tests of `lifecycle` no longer assert that a trusted log waits 600 ms | It resumes on the tick after 60% has answered. A new test covers when it still waits |
| Three unit tests of skipping ahead (one certificate at a time, the rest of a run, too few left) are replaced by four of the pre-vote, and that of forfeited windows no longer asserts a wait | Those rules are gone |
| Nine expected failures of the simulator pass, with the same seeds and limits. Three have moved to `comebacks.rs` | Known issues 41, 87, 93, 105 and 108 |
| The test of known issue 107 also plays seed 12, and is no longer expected to fail | Its seeds have shifted and pass, as do all from 2 to 199. Nothing was aimed at its cause, so its row stays. It needs a scripted test |
| The test of a leader that is back from a pause plays two of its 24 seeds in `./test`, and the rest with `--ignored` | It used to stop at its first failure, and now takes minutes |
| `late_votes` waits 200 ms for its validator to vote, not 800 | It resumes 600 ms sooner, and would time out |
| `second_word` plays each seed after a kill, and also after a reboot | They are two mechanisms now |
| Liars who withhold votes to skip also withhold pre-votes and their sums. A twin is no longer revoked at its start by its other self's votes | Both keep the liars as strong as they were |
| The oracle excuses a restarted leader only for the window that it had begun, unless it has rebooted | Stricter: it was every window claimed |

## Changed with the API's lanes

| change | reason |
|---|---|
| The tests of the floor's order, slices and timing of turns, and of `Rest`, are gone | So is [that scheduler](lanes.md). The two on which connection is closed moved to `connection.rs` with the same cases |
| The expected failures of bugs 140 and 142 drove the floor's lane and the gate alone. Two passing tests in `lanes.rs` replace them | They run a real lane beside 8,000 askers, and count the requests that overtake |
| `a_newcomer_waits_one_round_and_a_merchant_not_even_that` expects the merchant's transfers in one batch, not twelve | Merchants have a queue of their own |
| `a_banned_peer_is_asked_for_no_block` first takes the pong that a ban now sends | Its assertion is the same |

## Changed with the clients' streams of transfers

| change | reason |
|---|---|
| The TypeScript liar's endless answer has 49 million characters, not 17 million | The client's limit rose to 48 million with the block limit, so the test waited for a timeout and failed |
| That liar reads the first line of a request, not all of it | A batch has a transfer on each line |

## Changed with the leader's intake

| change | reason |
|---|---|
| Two unit tests of the leader now expect a transfer that is forwarded twice to be taken twice | The table that spotted repeats is gone. The node checks no signature twice anyway, and the copy fails its trial. Both still test that nothing is dropped |

## Epochs

| change | reason |
|---|---|
| The two tests of a later epoch in `machine/tests.rs` start from real epoch changes and a real boundary block, with a replay window of 4 | They put an `Epoch` in place by hand, on a chain that did not know it. Their assertions are the same, with heights counted from the boundary |
| The simulator's voting rules take an epoch's proven boundary block for certified | It may be final only through a suffix block. No seed without a change is affected |

## Changed with congestion control

| change | reason |
|---|---|
| The unit tests of `flow` are rewritten. Those of the ceiling, the slow start and the pairs of pings are gone, with the expected failure `after_an_overload_blocks_retreat_from_a_loss_that_is_new` | [Those mechanisms are gone](congestion-control.md). The least limit is 32 and not 250, and workers that get nothing done report that at once |
| Three expected failures are now plain tests, with the same scenarios and limits: a sudden overload, a long backlog on a tight line, and the backlog of a longer stall. The first two play seeds 1 to 4 | They stopped at the first of 24 seeds that missed. All 24 would take minutes |
| `machines_that_are_too_slow_drop_datagrams` has machines of 2,000 datagrams a second, not 4,000 | It tests the forecast's queue, which at 4,000 no longer overflows, for blocks shrink first |
| `assert_nothing_expires` plays seeds 1 to 6 | It played 24, and looked at the first six |
| A liar's own validator is not told what its links lose | It took the pieces that the liar withheld for congestion, and made the liar's blocks small, which weakened the lie |
| A test of remaking no longer asserts that the archivist told the validator | Nothing is told any more |

## Changed with the manual

Model-reviewed: the deleted tests checked a page, and nothing of the product.

| change | reason |
|---|---|
| The three tests of `policy/documented.rs` are deleted | They held a table of constants in the protocol's page against the code. The page now leaves those to the code |
| `check_monitoring.py` and `the_documented_scenario_makes_a_plan` read other pages | Their text has moved, and their assertions are the same |

## Resuming on a healthy chain

Model-reviewed: both are stricter. The first has both sides of each new wait. The second has a control, expects one named failure, and closes the gap that the second review found.

| change | reason |
|---|---|
| `a_trusted_log_waits_for_its_fence_only_while_blocks_become_final_without_it` expects no resumption after three blocks | [That convicted an honest leader](signing-state.md#three-blocks-of-grace-convicted-an-honest-leader). The test is stricter |
| The test of known issue 107 is scripted, and expected to fail again | Its four seeds passed though the cause was not mended |

## Changed in the review of the speed work

Model-reviewed: every fence that the model accepts lies beyond the last vote, so the new steps include every real return.

| change | reason |
|---|---|
| The model of the fence lets a validator return at any certificate from its last vote on, and asserts that one does | [Nobody ever returned.](reviewing-the-speed-work.md) It gains steps and loses none, and its committees and verdicts are the same |

## Changed with the confirmation of loss, and undone

The model review refused this, for a test may be replaced only by one as strict. The change and its tests are now [a patch](patches/confirm-loss-in-large-committees.patch), and the limit is 200 ms again.

| change | reason |
|---|---|
| **Less strict:** `the_gauge_sees_a_new_loss_at_once_…` allows 400 ms, not 200, for a loss of half to read as light among 1,200. Its other limits, and all among 16, are the same | In 200 ms hardly more links show a gap than Byzantine peers hold, so [they could feign that](congestion-control.md#forged-gaps-and-stumbling-leaders). Three new tests of the gauge require that they cannot, that they hide no loss, and that a moment's loss is no congestion |

## The fleet's scenarios

Model-reviewed: every bound is stricter. Four workers are **an easier setting** than two, so no figure may be compared across that change. It stands, because it is the product's default.

| change | reason |
|---|---|
| `fleet-steady` has ten million accounts and must reach 600 / 900 on 0.30 cores. `fleet-away` must reach 1,400, with no running leader skipped and all voting in 20 s | These are the targets of 0.2.0, and each is stricter |
| The `fleet-*` scenarios no longer set `workers = 2`, so validators have the default | [Two were the limit,](twelve-hundred-on-0.2.0.md#what-ran-out) on machines with time to spare. Loads, faults and the machines are the same. Figures with four workers are reported apart from those with two |

## Changed with the mends of disk faults and long stretches

The verdicts in the second table are model-labelled, by a reader who wrote none of these changes.

| change | reason |
|---|---|
| `one_that_has_just_resumed_tells_a_straggler_that_it_is_starting` has 6.4 s, not 1.6 | [The rule has changed.](coming-back.md) A new test has its new condition |
| `a_leader_whose_ledger_stays_far_behind_…` makes one more call, and `those_who_have_moved_find_each_other_…` waits for the new address in the file | The lag is now an input, and the file now holds every peer. Their assertions are the same |
| `nor_does_a_damaged_entry_of_a_block` expects the log to be anchored | It asserted the known issue. A new test shows that a damaged copy of the same length is not anchored |
| **Less strict:** the three tests of committing a long stretch excuse a slot of the cut-off validator that the observer had voted to skip before the heal | In seeds 2 and 4 of the two minutes, its next window was skipped ahead while it really was cut off. No mend could pass those. The other six seeds failed before the mend, and pass without the excuse |

| change | verdict |
|---|---|
| The straggler's 6.4 s | As strict, for it still has both sides of the limit. **The rule itself trusts an anchor more often.** A straggler that was rolled back 120 ms with its anchor resumed in 23 of 32 runs when 3 or 5 s late, and in none of 16 when 8 s late. None was convicted. One that had voted since its backup, and had a true anchor, resumed in none of 20 |
| The lagging leader; the moved validators | As strict. The second is more exact, for the file now exists before anyone has moved |
| `nor_does_a_damaged_entry_of_a_block` | **The old test was wrong:** it required what an expected failure called a fault. The vote and the fence are asserted as before |
| The stretches of one and of four minutes | **Loosened for no reason, and undone.** The first passed before. All their nine runs pass with the old assertion, which is back |
| The stretch of two minutes | **The old test was wrong in seeds 2 and 4.** It is about what committing costs. But all three other honest validators had voted to skip slots 377 to 380, and 353 to 356, while their leader was cut off and before anything was committed. With commits that take no time, the same slots are lost. **The excuse was too wide.** It now covers only those two seeds, one window, and slots that all three had voted to skip. The other six seeds have the old assertion |

## Changed with what an absent fifth costs

Model-reviewed: as strict. The first now checks the exact set of receivers, where it counted them. The moved forecast still has 8 validators, 63 s and 24 seeds.

| change | reason |
|---|---|
| `late_votes.rs` expects the repeated vote at exactly the leaders of 64 windows, and no longer at all peers. Its times are the same | [Sending it to all](sending-to-the-dead.md) doubled the urgent datagrams among 1,200 |
| `one_who_comes_back_over_a_thin_line_has_…` is still expected to fail by a late certificate, but now plays on past seeds with other violations. A draft accepted any violation, which a second model undid | Its first failing seed now counts two leaders in a row as skipped. Other seeds did so before. The forecast seems to count windows that were skipped during the partition |
| `four_keys_of_a_hundred_…`, `liars_who_forge_gaps_…` and `a_very_small_validator_catches_up_…` are no longer expected to fail | They pass, with the same seeds and assertions |

## Changed with AVX2's signed floats

Model-reviewed: accepted. The loader's theorem is weaker, also for IFMA, but every operation is proven for any limbs within the bounds, so only the value modulo p can matter. AVX2 has no failing proof for a wide subtrahend. The planted bug was not run.

| change | reason |
|---|---|
| The field theorems take each backend's own form of limbs and its bounds. Full reduction, the carry and the constants are proven of integers, and a new theorem covers the way from and to those | AVX2's limbs are no longer integers |
| **Less strict:** `loading_takes_exactly_the_low_255_bits` proves the value modulo p | Signed limbs may hold it less p |
| The two tests that a proof fails for wide factors or a wide subtrahend run on IFMA alone. AVX2 has one of its own | They are about integer limbs |
| The planted bug `low-half-changes-exponent` became `high-halves-change-exponent` | A low half no longer has a fixed exponent |

## The archive's hand-over

Model-reviewed: stricter on the whole, and the same for seeds without a change. Two rows are **less strict.** A seed can now take 90 s for each activation, where all had to fit into 90 s, though a chain that hangs still fails.
And the fence is now the validator's own word, so one that names too late a fence is excused for the windows before it.

| change | why |
|---|---|
| The seeds from 3,000,000 on run the archive, drop blocks, and switch most leavers off when they are released. A validator whose peers have all gone is told the epochs, as its sources would | [The archive did not run there.](handing-over.md) Their committees and faults are drawn as before up to 3,001,000 |
| The oracle owes the two seconds in every epoch, and checks a returner's height there. One that has executed the boundary block may vote below that height, but not answer | Both were left out. Only its own votes may be able to commit that block |
| Its 90 s of patience run from the last activation, if that is after the healing | Some seeds now heal before their changes |
| It takes the fence that a leader waits for from the validator's note, and not from its log | Near a boundary the log holds an earlier one. Elsewhere they are the same slot |
| A lying leader's other version of a reconfiguration block is an ordinary block | It was the same block |

## Changed with lost epochs

Model-reviewed: as strict. The old assertion contradicted D31, and the new one keeps what it guarded: the log gives no fence.

| change | why |
|---|---|
| Two tests of the store required a folder that has lost both copies of its epochs not to open. They now require it to open with no fence | A damaged disk must need no operator. Its log still vouches for nothing |

## With readers across epochs

Model-reviewed: the first is as strict, for transfers meet the same scripts and times. The second is stricter.

| change | reason |
|---|---|
| In TypeScript's `one that sits on a transfer loses its place…` and `and a prompt receipt does not win it back`, the scripted nodes count and delay only transfers, and answer a status at once. Times and assertions are the same | A client now asks all its nodes for their epoch before its first receipt, which the scripts took for transfers. With either rule of the order taken out, its test still fails |
| The follower's tests give it and its client a chain of their own, which knows only the genesis | With a shared one, nothing would have to be fetched |

## The rules for payouts and watching

Model-reviewed, by a reader who did not write them. D66 to D70 are judged as worded, but for one gap: the status of a payout that ran beside its twin was thrown away, so a false 0 or 1 from it would have passed. It is now judged.
Two things still pass that a user would dislike, though no promise forbids them: a watcher that exits by itself, and one that repeats payments from before its cursor. D67 takes a payout that gave up with status 1 for finished, if another was paid.

## The check across epochs

Model-reviewed, from these rows and the API's page: accepted. Epoch changes prove themselves, as do the final blocks that D25 already let through, and 0.1.0 had no such route.

| change | reason |
|---|---|
| No `only` leaves out B14 or D91 | Stricter. It hid skipped leaders in `backup-fork` |
| The checker and the judge owe nothing of a validator outside the committee, and take what an epoch certifies after its boundary block for a suffix block | Neither can arise in a run without a change |
| **Less strict:** D25 lets a node give `/v1/epochs` before it serves, unless it has lost its disk | It may give blocks then, which cannot be verified without it. This followed a failure of the new `boundary-disks` |
| The doctored record of D72 sets the stakes of epoch 0, and the test of shipped scenarios gives newcomers ports | Their assertions are the same |

## The last reading

A model that wrote none of the product read what had had no second reader, on `2355d717`. A verdict is from reading, unless it says what was run.

| what | verdict |
|---|---|
| Epochs in the checker | Sound. A change needs a final block of the epoch that ends, the right boundary, and 60% of both committees. Each certificate is held against its slot's committee. It does not check that an issuer or a fee account is not of small order, or the ranges of the cap and the currency |
| Epochs in the judge | Sound for what it judged. **Its replay knew no cap on accounts, no former issuer and no issuer that pays itself,** and now does. It draws the wrong leaders for a committee that returns to the genesis's stakes, which no scenario has. D93 is judged only of a newcomer that never restarts |
| The narrowed excuse for the stretch of two minutes | As strict as before the excuse in six seeds and in both other tests. The other two seeds may lose four slots, each of which all three reachable honest validators had voted to skip before the heal |
| `endless_newcomers_starve_nobody` | As strict. The old test let 249 newcomers pass an old connection in a model of the scheduler. The new one lets under 200 pass on a real lane, twenty times, and also fails if the newcomers starve |
| A leaver's release waits for shares to be read | Sound. A volume leaves the unread ones only when its last cell is read, or for the doubted or the lacking, which hold the release too |
| All nodes are asked before any proof is believed; heights, balances and snapshots of retired keys are dropped | Sound, and both clients agree. It protects a client only if an honest node answers within its patience, and before a majority of its list has |
| A rival change outlasts the process | Sound. On a full disk it is not kept, and nothing says so |
| The search for what a restored journal has paid | Its range is right, also when a search is interrupted. **But `--restored yes` paid every line again, with status 0, if the backup was from before the payout began** (run on a devnet). Two more ways to pay twice are in the guide: a restore within a transfer's life without that option, and a follower that leaves a transfer out |

### The large tests, and the fuzz targets

On `2355d717`, all ten tests that are ignored for their size passed, in a release build: five of the model check, three of the archive and two of the simulator. The larger model of resuming took 25 minutes on a busy machine.
Each of 17 fuzz targets ran for 45 s under libFuzzer, and none failed. That is little for `links`, `validator` and `signatures`, which got through 404, 465 and 1,152 inputs.

`amount` was missing from `fuzz/run`. URLs, references, webhook secrets and key files had no target, and now have `text`.
**These new decoders still have none:** the archive's labels and the parcels of its catalogues, the program's CSV tables, the operator's socket, and a payout's journal, of which a test flips each byte.

### Scenarios for D85 to D90, and for the limits of money

There are six new scenarios, two new promises and ten doctored records. No older scenario has another fault or request, and no rule is eased. A second model read the changes to the replay, and accepted them. Two first trials showed faults of the scenarios themselves.

- `money-limits` also lowered the least balance. The lab's probe of dust does not follow that, and called a lawful payment of 999,999,999 a violation. That step is gone. Both replays had agreed on it.
- In `paths`, the only live address of the name was a proxy that refused transfers along with the follower's. Two tills then gave a true `expired`. That proxy no longer refuses.

### B14 dated some skips wrongly

The judge dated a slot by when all earlier slots were certified. But a window can be skipped ahead of its time. In a run of `boundary-partitions`, two leaders' eight slots all had skip certificates by 83.52 s, the heal came at 83.85 s, and the judge dated them 85.0 s.
B14 is promised only while calm. A lost slot is now left out if its skip certificate was announced while a partition kept its leader on a side with under 60% of the stake. That took exactly those 8 of the run's 197 cases, and none in `backup-fork`, which still broke B14.
A second model read that change, and accepted it.

### Changed after `2355d717`

| change | verdict |
|---|---|
| The lab's clients would send refused and unanswered transfers again by turns, and no longer oldest first | **Refused.** It changes the workload of `relapse` and `chaos` while they break B8, so that fewer expire. That could not be told from a mend of the product |
| The tests of a proven balance, in Rust and TypeScript, require a refusal for an unchanged balance too | Stricter. The old ones required an answer from below the barrier, which D55 forbids |
| A payout keeps its first step in the user's state folder | Sound, and it mends the double payment above. No older test has changed |
| Rounds of the read barrier overlap | Sound: an answer counts only for rounds that began before it was asked for. No older test has changed |
| `nor_a_certificate_that_an_earlier_release_wrote_as_no_pledge` is removed with its code | Accepted. Release 0.1.0 wrote every certificate as a pledge, and rewrote older ones when it opened a folder |
| The tests of the follower's index have moved, and some types have other names | As strict: their words are otherwise the same |
| The expected failure `a_log_whose_end_could_not_be_read_…` passes | Stricter, with the same assertions and five new tests. Every signature still moves the anchor first |
| The simulator's bound on state counts suffix slots as unsettled | **It allows more, rightly.** Those slots are open for a validator that has not heard of the epoch's end, and count only for it. The constants are the same |
| Half of the seeds take the large committee's paths, and not a quarter | As strict. Most seeds keep their plans, and all that are aimed at a planted bug do |
| `a_leader_whose_ledger_stays_far_behind_…` hears its peers, where it heard nobody | As strict for the case that it describes, with the same assertions. A leader that the chain needs now keeps its turn, and a new test has both sides of that |
| `each_line_is_paid_once_…` fails at 100 steps; the pacer's tests gain a lossy machine | Stricter; as strict, for the older cases have a machine that loses nothing |
| `only_a_burst_that_has_been_drained_…` expects no pause for datagrams that come a pause apart | The rule has changed, and the test has both sides of the new one |
| A link's gauge and its answer may follow the twelve hops in which it must settle | **Two hops more, after a rare failure.** The old bound was written before there were gauges. It still holds for every other kind of datagram, and an endless exchange still fails |
| A forecast charges more for most work | Harsher, and no test's limit has changed |
| A validator passes no fence beyond the boundary of a change that is not yet final | Safe, for it only waits longer. One that has rebooted and is needed then waits for its operator |
| The lab's `crowd` and `overspender` last 420 s, and not 180 and 60. This followed their misses on memory, and the product has not changed | **The old ones were wrong:** they measured growth while bounded tables still filled. Longer alone would be less strict, so the old spans keep their own bounds on latency, the share of skips is scaled down, and the peak's limit is lowered from 1,000 MB. `overspender` has missed that limit once in two runs |

## The payout's mark, after the audit

Another model, which wrote none of it, read and tried `fa1691fd`.

**`each_line_is_paid_once_…` is as strict with a home.** Its kills, lines and assertions are the same, and its resumed runs search without a wait, as they did before. Without a home they would now wait out the replay window, which would hide races.
No test now kills and resumes a payout that has no home. The runs below did, with the same results as with one.

| on a devnet of four, in release builds | before | after |
|---|---|---|
| The signing step is lost, and its held transfer arrives 8 s into the next run | **paid twice,** status 0 | paid once, status 3 |
| The same, but it never arrives | not run | paid once, after 103 s |
| The whole journal is removed, then `--restored yes` (with a home) | not run | paid once |
| 10,000 lines to one account, three times, at a load average over 70 | 0.75 to 0.83 s | 0.61 to 0.87 s |

The scenario `payouts` ran once, at a load average of 65 to 76 on 32 cores, and broke nothing.

These are from reading, and were not run:

- **A journal that is not known to be whole is stranded if no node keeps the blocks since its last step.** A follower's statement used to serve, and now not even `--restored yes` takes it. The error still asks for a follower, and `--restored no` is safe only for a whole journal.
- A state folder that fills up or turns read-only in the middle of a payout stops it, until that is mended or `XDG_STATE_HOME` names another.
- A double payment seems still to be possible after two restores. A restored journal signs, and is killed before its mark. The next run sends that step and leaves the old mark, which then vouches for a backup of the first history, while the new transfer is on its way.

## The mark moves before a restored journal signs

A further model, which wrote none of it, read `0737e67b`. No test has changed.
**By reading, it closes the last case above if the state folder can be written, and strands a payout in no new way.**
The scenario `payouts` ran once on its release build, at a load average of 47 to 83 on 32 cores, and broke nothing.

**Two restores can still pay a line twice, with status 0, even with `--restored yes`.** This was run once on a devnet of one, and once with the same result on a build from before the commit. It has no test.

1. A run is killed after its signing step and before that step's mark, so nothing is sent: `strace -f -e inject=rename:signal=KILL:when=3`. The journal is copied.
2. The journal loses that step. The mark calls it whole, so the next run signs with a later last height, and pays at once.
3. The copy is put back before its transfer has expired. `pay_all` sends signed rows before any search, so a line of 1,000 has paid 2,000.

These are from reading, and were not run:

- The commit opens that same window to a journal that had been restored and searched before the kill. It used to wait again in step 2.
- If the old mark can be read but not replaced, a restored journal signs and sends all the same, with no warning after step 1. That mark still vouches for a backup of the first history while the new transfer is on its way.

## The mark comes before its step

A further model, which wrote none of them, read `73c9bb85`, `94f9f503..0b36f71b` and `301c0adf`. It ran a debug build with both changes to `pay` on devnets of one, each case once, and judged by the receiver's balance.

**Both changes mend what they claim.** The three steps above now pay once, with the kill before the mark, after it or after the step, and with or without `--restored yes`.
So does a rerun after a kill at each of a new payout's 40 syncs, 6 links and 4 renames. A read-only or full state folder warns, or stops the payout until it is mended. None was stranded.

**These paid twice, with status 0.** They have no test, and the mends were not tried.

| steps | paid | mend |
|---|---|---|
| A kill at the second rename leaves step 0 without its copy. The journal is copied and lost. A rerun pays with a new salt. The copy is put back | Each line with no reference, even with `--restored yes`. By reading, at any later time | Refuse a step 0 that differs from its copy, or write the copy first |
| Two batches are signed and never arrive. The journal is copied, and goes back to step 0. Reruns pay the batches a minute apart. The copy is put back **over** the folder, with `cp -a b/. j/` | 8,193 for 4,097 lines. Into an empty folder, once | Let each step's checksum cover the step before it |
| A whole journal is copied, and its transfers expire. A run that cannot see the mark signs again, and its transfers are held up. The copy is put back and pays, and they arrive | With another home, with none, **with the same home and the journal moved for that run, and with a state folder of mode 000** | Name the mark by the salt and not the path. Do not take a refused `exists()` for no mark |

The row's "another home, or none" is true, and `--restored yes` paid once with another home. Such a run cannot retire the mark, so the sure mend is to wait after every kill. But the row omits the cases in bold, which can be mended.

| changed test, only read | verdict |
|---|---|
| `in_a_stall_a_transfer_is_pending` | The old one was wrong: it raced the documented six slots, and the 500 ms for a verdict. The new one is stricter in an old stall, **but not as strict in all.** We found no Rust test left in which a validator's plain look-up says `pending` or `unknown`. And a `wait_ms=0` that always ended in `busy` after 500 ms would pass |
| `payouts_a_watch_and_followers_…` | The old one was wrong, for nothing promises that a follower knows of a change when `enact` ends. As strict: no assertion has changed |

The traces of seeds 750945 and 2734100 bear out [their explanation](seeds-of-0.2.0.md). Validator 3 passes its fence at slot 81 or 53, votes there, and gives its first word at 85 or 57. The honest witnesses have 58% and 52%.
In the first, the Byzantine word comes a slot late, and never for 84. In the second it reaches the leader in time but yields no aggregate, and validator 1 gets it late, and never for 56. Only the first has a test.

## The lab's false alarms, and tests without the clock

A model that wrote none of them read `e4296d3b..863910c8` and `e49f5f1d..21b414cf`. It ran each changed Rust test and tool once, and the six ignored tests too. All passed. It put no fault into the product.

**The two hung records bear out [bug 145](bugs/bug-145-hidden-boundary.md).** Both stacks are in `Watch::slots`, and the lab's streams lack the boundary blocks 78 and 66. All 155 and 202 blocks were saved in order, and each of their 95,591 receipts is at its place in the chain.
One record of each false alarm fits its account too, but `verify`'s words were not recorded. The audit's own record is gone, so its cause stays an inference.

| change | was the old one wrong? | the new one |
|---|---|---|
| the report's timeline | Yes: it hung | The same when the boundary is announced. The judge has its own timeline |
| `judge.py`, `record.py`, `check.py` | Only in its words | As strict: B3 and B20 break in the same cases |
| the lab's `receipts.rs` | Yes: a true proof stayed false | As strict |
| the lab's `stream.rs`, `context.rs` | Yes: a killed validator was blamed for a true receipt | A false proof still fails: we added one of a far epoch, with no receipt, to a record, and the checker named it. **Slightly looser:** that breaks D11 and no longer B15, the dropped stream's receipts go unread, and silence for 10 s counts like death. No test drops a stream. A 503 to that question is still blamed, perhaps wrongly |
| `side.py` | Yes: the guide says that `verify` needs the file | As strict, and an altered receipt is now tried with its epoch known. It can fail by chance if no node gives the epoch in ten tries. What it fetches may also help a later receipt of the program's |
| the server's `crowds.rs`, for the node's two `a_crowd_...` | No, but a starved machine failed them | Stricter in what it covers. **Looser in `./test`:** it leaves out the lanes, the sockets and the core, and the old two are ignored |
| the same, and `recall.rs`, for the 500 ms | The 10 s were too loose | Stricter, and exact. The whole path is timed only by hand |
| the node's `wait_for`; the client's `within` | Too loose | Stricter. `within` can fail by chance if the kernel holds an answer for 2 s while the test runs on |
| the lab's `the_runs_go_on_...` | No, but pauses failed it | **Not as strict:** its load, drain and patience are longer, and three promises are excused. One is `finality_resumes`, so a halt of over 10 s passes if it ends within the drain |
| the lab's `the_suite_plays_...` | The same | **Not as strict:** an answer may take 120 s, where it had 6. Its subject is the suite's table |
| `a_raised_block_limit_...` | Yes: slow syncs rightly hold blocks at 250 | The same assertions, and exact ones in the simulator. Its one failure in 633 is unexplained |
| `check_upgrade.py` | Too loose | Stricter. It trusts the old node's own word on which blocks it has whole |
| `schemathesis_hooks.py` | Too loose | Stricter. Input that harms a node only once still passes, and it may now stay unwell for five minutes |
| `check_proxy.py` | Too loose | Stricter. A pause of 10 s could empty the table before it is read |

**Four tests are thus looser in `./test` than they were,** for it runs none of the six ignored ones. To run those alone at its end would restore them, and takes 30 s.
