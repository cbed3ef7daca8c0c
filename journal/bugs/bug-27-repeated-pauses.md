# 27. Machines that freeze again and again

**Found** on `136a673` by an independent attacker of stalls.

**How it showed.** One leader of ten was dead, and the others froze for 450 ms after each 400 ms of running, as on hosts that swap or are under a quota.
No block became final for as long as that lasted: 0 in two minutes, on three seeds. With pauses of 350 ms, too short to be noticed, there were over 280.

**The cause.** A validator that noticed a pause began its wait for the leader afresh, since the leader may have been just as frozen. With less running between two pauses
than a timeout takes, no timeout ever came. Nor was the leader found absent, for that judgement starts afresh too.

**The fix.** Only a slot's first pause begins its wait afresh. Later ones are taken off the time that has been waited, so every moment of running brings the timeout nearer.

**The test** is `pauses_without_end_cost_only_time` in [`stutter.rs`](../../testing/sim/src/attacks/stutter.rs), which is the first reproduction, with pauses of a second as well. It fails without the fix.

**The cost.** After a second pause in one slot, a live leader has only what is left of its time, and not all of it again. No format changed.

**Attacked.** It held with only 30 ms or 100 ms of running between the pauses, with pauses of 3 s, and with machines that freeze at different moments: 55 to 238 blocks in two minutes, in eight patterns on two seeds.
