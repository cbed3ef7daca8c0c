# 390. On a starved machine, blocks stay small beside a backlog

**Open.** The check of the promises showed it, on a slow host with three cores for ten validators.

**How it showed.** In `backups`, blocks held 250 to 1,160 transfers for over a minute after the partition, beside a backlog, and the p50 was 21 s.

**A wrong guess.** A run of `37e1d1fa` beside it had a p50 of 0.8 s. So we blamed [292](bug-292-backlog-expires.md)'s second attempt, which removed a rule that lifted the limit after an outage.
But blocks had been cut before the partition, and were cut again long after it. We then ran each commit twice, all four at once.

| commit | `congestion_from_send_queue` | p50 |
|---|---|---|
| `37e1d1fa` | 4; then 42 and 75 | 0.8 s; then 2.6 and 7.1 s |
| `9cd67383` | 53; then 49 and 66 | 20.9 s; then 6.2 and 7.7 s |

Both commits show it, and the lab called the times of such runs void. They are too few to say whether the removed rule helped a little. In four such runs of `cut-off`, both commits collapsed, and the load generator was 9 s late.

**The cause,** by those counts and by reading. A sending thread that gets no processor backs up the send queue, just as a full line does. That cuts the network's capacity to the usual block, and its growth to 0.5% a block.

**No fix was tried.** Slow growth is what keeps [an overload](bug-25-overload.md) from coming back, and the queue alone does not tell the two apart.

**The test.** `blocks_can_be_four_times_the_usual_…` in [the controller's tests](../../crates/validator/src/flow/tests.rs) is expected to fail. Forty blocks after two hiccups, the limit is twice the usual block.
