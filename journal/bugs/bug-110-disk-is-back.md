# 110. A start that could not read its log never looked again

**Found** on `15cec84e` by an independent tester of the core.

**How it showed.** Two of four validators started while one page in the middle of their logs could not be read for 14 s. Then the disks were well, and the chain stood all the same. Both said that their logs were missing or damaged, and `confirm` was refused.
A plain restart ended it, but nothing said so.

**Cause.** After 10 s a start [does without a page](bug-04-failed-reads.md), and so without its fence. Only the next start would read it again, and in a stall no new fence comes.

**The fix.** Such a start keeps the pages that it could not read. While the validator lacks its log and its height stands, it tries them every 3 s. Once one can be read, it stops and starts again, in the same process, so it needs no supervisor.
Nothing new is trusted: the second start judges the log and the anchor as any does. On a chain that moves it does not start again, for there a disk that comes and goes could keep it from ever reaching a fence.

**The test.** `a_validator_that_could_not_read_its_log_votes_once_it_can` fails without it.

**What it cost.** The API is away during that start, and the counters begin anew. `tidewater_node::run` takes a function that makes its hooks. In the lab such a validator stops with an error instead, for there only the plan starts one.

**Attacked.** A stop waited until all the pages had been tried, which took 62 s on a disk that needs 2 s to fail a read. They are now tried on a thread that nothing waits for. `a_stop_does_not_wait_for_a_probe_of_the_disk` failed before. Each such start also [left a trace open](bug-124-trace-left-open.md).

## What stays open

Only the first 32 pages are tried, so if those stay bad and a later one comes back, it takes a restart by hand. No fix was tried. `a_page_that_comes_back_is_seen_however_many_stay_bad` is expected to fail.
