# 94. The lab's clients send a refused transfer again too late

**Fixed.** The check of the promises found it. It is what is left of [bug 51](bug-51-slow-start.md)'s first case.

**How it shows.** In `chaos@569434` the chain stands for 53 s at 500 transfers a second, and transfers live 29 blocks. In the latest run 385 of 54,750 expired.

**The cause.** All had been offered from the last 9 s of the stall on. 349 were told "busy", and 36 were sent to a validator that had just been paused. So no running validator held them.
The chain paid its backlog in 7 s, and its blocks then had room. But the lab's clients resend the oldest first, at twice the load, and most of those only fetch the receipt of a transfer that is paid.
They came to these 12 to 14 s after the stall, when each had just expired.

The forecast's clients send again when "busy" tells them to. After a partition as long, with the same load and life, none of their transfers expired in six seeds.

**Two more ways** showed in traces of [292](bug-292-backlog-expires.md). After a restart of all, no validator held a backlog of 20,000 that had five seconds to live, and the lab sent 1,000 a second. And in `chaos@369505`, 901 of the 1,019 that expired had last been sent to a validator that was cut off, while blocks had room.
B8 is about a sender who keeps sending, so the test was wrong. The Python client, as the load of `chaos@428127`, had lost none.

**The fix.** What a failed stream owed goes first, as fast as blocks can carry it, and so does what is overdue at a validator that lags. The refused and the unanswered take turns, at twice the load as before. The judge, the lives, the seeds and the offered load are unchanged.
A model review had turned down the turns for 0.2.0, because no audit could tell them from a mend of the product. So we ran this change alone: **all six seeds of 292 still broke B8,** on a crowded machine.

**The cost.** A validator now gets a dead peer's whole backlog at once. Waits in runs with faults cannot be compared with earlier ones.

**The tests** are [the merchant's](../../testing/runner/src/load/merchant/tests.rs). `a_transfer_that_was_turned_away_…` was expected to fail, and passes. `the_whole_backlog_of_a_failed_stream_…`, `the_overdue_backlog_of_a_validator_…` and `unanswered_transfers_are_sent_again_…` are new, and were not run on the old code.
