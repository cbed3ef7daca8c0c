# 831. Slow restarts could stop a large chain

`await-restart` gave all the stake a turn in 128 windows, whatever its `--downtime`. So the longer a restart took, the more were away at once. Only the check that 85% is heard stood against that, and among 1,200 a validator counts as silent only after about a minute. A model that tested the command, and wrote none of it, found this by reading.

This is the most stake that is away at once, among 1,200 with stakes as 1/√k, if all run the command together and nobody notices a silence. It is computed from the schedule, and no processes ran.

| `--downtime` | before | after |
|---|---|---|
| 5 s, the default | 11.9% | 11.9% |
| 60 s | 40.4% | 15.9% |
| 120 s | 67.7% | 17.1% |

With a downtime of 60 s, few are away for long enough to be noticed, so that row is close to what would have happened.

**The fix** makes the cycle as much longer as the absence is. The test is `few_are_away_at_once_though_restarts_are_slow_and_nobody_notices_a_silence`.
