# 94. The lab's clients send a refused transfer again too late

**Open.** The check of the promises found it. It is what is left of [bug 51](bug-51-slow-start.md)'s first case.

**How it shows.** In `chaos@569434` the chain stands for 53 s at 500 transfers a second, and transfers live 29 blocks. In the latest run 385 of 54,750 expired.

**The cause.** All had been offered from the last 9 s of the stall on. 349 were told "busy", and 36 were sent to a validator that had just been paused. So no running validator held them.
The chain paid its backlog in 7 s, and its blocks then had room. But the lab's clients resend the oldest first, at twice the load, and most of those only fetch the receipt of a transfer that is paid.
They came to these 12 to 14 s after the stall, when each had just expired.

The forecast's clients send again when "busy" tells them to. After a partition as long, with the same load and life, none of their transfers expired in six seeds.

**Not fixed.** The clients could send first what was refused. But they are the workload of every fault test, which is not changed to make one pass.
[A patch](../patches/refused-retries-take-turns.patch) lets the refused and the unanswered take turns, with the same load and rate of retries, and the test below passes with it.
A model review turned it down for 0.2.0: it eases `relapse` and `chaos` while they break B8, and no audit could tell it from a mend of the product.

**The test.** `a_transfer_that_was_turned_away_in_a_long_stall_is_sent_again_within_its_life`, in [the merchant's tests](../../testing/runner/src/load/merchant/tests.rs), is expected to fail.
