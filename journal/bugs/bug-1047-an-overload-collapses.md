# Bug 1047: past its ceiling the chain collapsed, and left transfers unanswered

**Found by** the benchmarks, and traced by a model that tested the limits and wrote none of the code.

**How it showed.** Four validators that carry 221,000 a second carried 87,000 to 174,000 of 450,000, and left up to 2.4 million unanswered after 16 s.

**Cause.** A full node checked far more lines than it had room for. On short wires leaders seldom reported congestion, so forwarders held seconds of work. Clients raced all of it, and each copy was checked and forwarded again.

**Fix.** In an overload the API checks only a ration of lines, which keeps two blocks' share waiting. Those four now carry 197,000 to 207,000, and answer all. In a large committee, the backlog that lost time leaves is held and not refused. [The journal](../a-backlog-in-order.md) has the runs, and what failed.

**Cost.** While rations last, a stream's line may be `busy` where the machine would have queued it. Streams no longer get the room that is kept for light senders, which is left to single requests.

**Still open.** A retry has no precedence over a newcomer, though the p99 of those runs was within 16% of an orderly queue's. After a stall it is up to 1.6 times that.

**Tests.** `a_full_machine_has_nothing_checked_until_it_says_that_it_has_room`, `the_ration_of_an_overload_is_short_though_no_leader_reports_a_queue` and `the_backlog_of_a_stall_turns_no_client_away`. For what is open, `nobody_waits_much_longer_than_the_backlog_is_deep` is expected to fail.
