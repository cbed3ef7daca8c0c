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
