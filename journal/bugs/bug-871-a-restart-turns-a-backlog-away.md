# 871. After a restart of all, a backlog that is about to expire is turned away

**Found** by a model that tested overload, and wrote none of the flow control.

**The fault.** A forwarder turns nobody away for a leader's queue in a stall, or while an outage's backlog is short-lived. Since [the second attempt at one rate](../one-rate.md#the-second-attempt) it learns of short lives only from a final block, where it used to look at its own transfers.
Just after a restart neither holds: the stall's clock has only begun, and no block is final yet. That is just when clients bring their whole backlog.

In [`restart-short-lives`](../../scenarios/restart-short-lives.toml), one validator said `busy` to 9,519 transfers within half a second, and 2,743 of those expired. The build before, side by side, said it to none, and 19 expired in all.
That is one pair of runs. Three more pairs were short of processor. In two of them far more expired than before, and in one far fewer. The lab's clients send refused transfers again at a limited rate, which may make it worse.
A forecast cannot kill all its validators. With one kept running, nothing expired on four seeds.

**The fix.** From a restart until a block with transfers is final, a leader's queue turns nobody away, as in a stall. Side by side in one more pair, none was `busy` and 61 expired, against 11,579 and 2,888.
So the scenario still misses its aim that none expires, as the build before did. We did not trace those few.

**The test** is `nor_after_a_restart_until_…` in [the forwarder's tests](../../crates/validator/src/forwarder/tests.rs). The failure was seen in the scenario, before the test was written.

**The fix is not enough.** A model that wrote none of it played the scenario twice more with the fix, on a crowded machine. One run's times were void. In the other, 16,988 transfers were told `busy` and 2,148 expired, which is like the figures before the fix. No promise of safety broke.
The first block after the restart held one transfer, which ends the exemption, and the blocks then doubled up to 12,744 and fell to 2,145. Which limit said `busy` was not traced.
