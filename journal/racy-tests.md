# Tests that raced the clock

**The problem.** One test failed in CI after three local passes, for it had to ask within 600 ms. So the Rust tests that use real time were run in several copies on few cores, on a disk that their own syncs saturated, and with random pauses of 0.3 to 1.5 s.

**One fault was the product's.** Each failed read made a follower queue a report of damage. With lost rows, each report costs its core a search of the log. Once reads came faster than searches, the mended block waited behind up to 1,024 reports, as did all else.
Two tests ran into their 120 s in 7 of 7 starved runs, though the one that was timed alone takes 1.3 s. With one report at a time, and no other change to them, 0 of 90 did.

**The others were the tests'.** Their commits give the counts. The likeliest were a validator that trails by one block and says `too_early`, a test that waited for a random number of 20 s slots, and a port that another test's child had inherited. `wait_ms=0` gives a verdict only 500 ms.

**Wrong guesses.** Several tests of old disks failed under pauses, with damaged logs in their backups. Most likely the `SIGCONT` to the whole group had woken validators that the test had frozen. A drain of 60 s did not save the lab's starved runs, and was not kept.

**What is still timed.** None of these failed in a run that had eight cores or more to itself, but there were few such runs.

| test | what it needs |
|---|---|
| the lab's `the_runs_go_on_without_a_small_host_...` and `the_suite_plays_each_scenario_...` | every answer within a drain of 3 or 6 s, and in the first the promises of time |
| the lab's other runs | a final transfer within a load as short as 2 s, and voting within `--patience` |
| the node's `a_crowd_that_downloads_...` and `a_crowd_from_one_address_...` | a turn before the server says `busy`, which is after 1 or 3 s |
| any single request in the node's tests | no pause of 1 s just then, and no sync of 3 s |
| `a_raised_block_limit_holds_from_the_boundary_on` | a fuller block within 120 s. On the saturated disk none came in 3 of 4 runs, and the cause was not found |

## A second reading

A model that wrote none of these changes read them, up to `d05225b8`. It ran none of the tests, and refused none. **Those marked looser are not as strict as before.**

**The follower's one report at a time is sound.** The turn comes back when the report is handled, refused or dropped. The queue behind the core already held one report and dropped the rest, so mending always relied on the next reader. The index reads again at each new block.

| test | was the old one wrong? | the new one |
|---|---|---|
| the node's `crowds.rs`, `refusals.rs` | Yes: `busy` after 500 ms is a right answer | **Looser:** a verdict may take 10 s. A transfer that is shut out still fails, for the copies get no answer in a stall, and so are never closed as hoarders |
| the node's `harness.rs` | Yes | As strict for ports. **Looser:** `wait_for` passes over a status that is 429 |
| the node's `finality.rs` | Yes | Stricter, for no barrier can hide a balance that trails. It no longer reads a balance in the plain way |
| the node's `snapshots.rs` | Yes: `too_early` was right | As strict |
| the follower's `barriers.rs` | Yes: ten slots of 20 s can outlast 120 s | As strict: a lowered barrier is 3, and 4 is required. That a stale source can cost a slot for each block is the product's doing, and remains |
| the follower's `retention.rs` | Yes: the second source had 100 ms | The same verdicts. **Looser:** one try had to end within 500 ms, and now within 10 s |
| the follower's `epochs.rs`; the client's `patient` and `batches.rs` | Yes | The same assertions. The first two no longer use the default patience |
| the client's `within` | Yes | **Slightly looser:** each of 100 sleeps may overrun, and work that blocks the thread counts as one |
| the lab's `fleet.rs` | Yes: no process outlives a power cut | The same assertions |
| `check_upgrade.py` | Yes: the changelog says that 0.1.0 may stop | As strict for today's program. **Looser** for both old nodes: any HTTP error excuses a block, to any depth, where only 503 needed it. Of the last block, only height and slot are then compared |
| `check_proxy.py` | Yes | Stricter, for both limits must be exact. **Looser:** the periods are checked only as text, and `/health` is no longer fetched through the proxy |
| `schemathesis_hooks.py` | Yes: 503 is a right answer there | **Looser:** input that made a node unwell for under a minute would pass on that route. Of the 503, only the code is checked |
| `failover.test.ts` | Yes | Stricter in two tests, which require the whole order of calls. The timer is fired by hand |
| `test_openapi.py` | Yes | The same assertions. The follower no longer has to wait for `min_height` there |
| the payout's `a_restored_journal_signs_nothing_...` | No: the mark has moved | Stricter, for it also tries mode 000 |
| the committee's `faults.rs`, in the later `ecdd9146` | Yes: no port need be open just after a start | As strict |

## Strict again, without the clock

A model made these changes after that reading. [A second reader](changed-tests-of-0.2.0.md#the-labs-false-alarms-and-tests-without-the-clock) found four of them looser than before. They found no fault of the product's. Where a bound on real time was lost, the old test is kept with `#[ignore]`, and all six of those pass by hand.

Each test was run beside three to six busy loops for each core, and many runs also had pauses of up to 1.5 s, or 2.5 s for the lab. Each failed when its fault was put in.

| test | what it requires now | fault put in | runs that failed |
|---|---|---|---|
| the server's `crowds.rs`, for the node's two `a_crowd_...` | The real routes and desk on a paused clock, with a stand-in for the core. Ten answers of 200 beside a crowd that is being refused, where it was three | no limit on waiting bundles; no turns by address | 0 of 146 |
| the same file, for the 500 ms of `crowds.rs` and `refusals.rs` | 202 with `wait_ms=0`, in a stall, while copies hold all the open seats | a delay of 501 ms, which the test with 10 s passes; no seats of one's own | 0 of 146 |
| the follower's `recall.rs`, for `retention.rs` | On a paused clock, a slow or useless source costs exactly one slot | two slots | not repeated: it uses no real time |
| the node's `wait_for` | A 429 is passed over only if it took 1 s | every other status is `busy` at once | 0 of 16, in two tests |
| the client's `within` | The limit is on the client's own clock, which is paused, so nothing overruns | a wait of 2.1 s against the limit of 2 s | 0 of 618 |
| `check_upgrade.py` | Only 503 excuses a block, and only above a height that the node proved just before the change. All blocks below are compared, and the last one's date | in a mock: 404, 500, a 503 too deep, a gap, another early block | 0 of 8 |
| `schemathesis_hooks.py` | `/health` is asked after every request, which costs 5% more time. A refusal must fit the description. A request fails if the node is unwell after it five times in a row | in a mock: two such requests, and a 503 that lacks a field | 0 of 4 |
| `check_proxy.py` | `/health` comes through. With the periods unchanged, HAProxy's table reports 10,000 ms for both, and half a request gets 408, but not before 9 s | `/health` denied; a timeout of 3 s | 0 of 17 |
| the lab's `the_suite_plays_...` | The same rows, with a drain that ends at the last answer | verdicts swapped in the table | 0 of 89. With pauses, 1 of 23 before |
| the lab's `the_runs_go_on_...` | Every promise but three of time, and an exit status that agrees. A load of 10 s, a drain of 20 and a patience of 15 | the missing host is not counted as crashed | 0 of 36. With pauses, 7 of 16 before |
| `a_raised_block_limit_...` | The same assertions, with the validators and the journals in memory. A new test in the simulator requires exactly 250, and then 600 | a leader that stays at 250 | 1 of 633, see below |

**Why no fuller block came.** While a vote waits a slot for its sync, `measure_host` lets the capacity fall to `LEAST_CAPACITY`, and not grow. That is 250, and the test wanted 251. The old test also failed, in one run of one, with 200 ms added to each sync. The product is meant to behave so.
The one failure in memory is not explained. Another copy on the same core took 140 s at the same time. In 578 later runs with each payroll logged, none took over 25 s.

**What did not work.** To require a verdict within 500 ms in any one of many tries looked safe, but a starved machine spoils them all. With 900 ms for two sources, the follower's test made over 80 tries and took 100 s of its 120, so the 10 s stay.
A longer drain alone does not save a lab run, as was found before: a pause can swallow a load of 2 s, and then there is no figure for each transfer, and no probe.
The 429 in `a_crowd_that_downloads_...` did not come again in 49 runs, so it is not known which patience ran out.

**What is still looser or timed.**

- With real threads and sockets, the 500 ms, the two crowds and the lab's limits of time are checked only by hand.
- `within` does not count work that blocks the thread.
- Input that makes a node unwell only later, or only once, passes the fuzzer unless another route then says 503.
- No upper bound on the proxy's timeout is checked, but for its text.
- An old node may say 503 for any of its last blocks since the change was sent. Which certificates it has missed cannot be seen from outside.
- `the_runs_go_on_...` and `a_raised_block_limit_...` have more room, and still use real time. The lab's other runs, any single request in the node's tests, and its `one_who_floods_the_archive_...` are as they were.

## One that raced no clock

The server's `connections_that_read_nothing_...` failed once in 95 runs under load. The first guesses were a late count and the write timeout, but load had nothing to do with it.
An origin is 16 bits of a hash with a random key, and the test has 26 addresses. It failed 9 of 5,000 runs, and in all nine two addresses shared an origin. The test now picks addresses whose origins differ, and failed 0 of 5,000.
The product is unchanged: two addresses that share an origin count as one.

## The quick tier

`./test --quick` took about 490 s of processor time once built, summed over its parts on a crowded machine. The model of restarts was 190 s of that, and 200 seeds about 110. Without that model, and with 100 seeds, it is about 240 s, so two cores should do it in under three minutes. The whole of `./test` still has both.
None of its tests sleeps or opens a socket. Its property tests drew new cases each time, and now have a fixed seed there.
