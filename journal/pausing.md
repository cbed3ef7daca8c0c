# Pausing offenders

*Replaced:* no leader is paused any more. [The standstill](standstill.md) says why.

**The problem.** A leader that withholds or drips its blocks costs everyone a timeout, and could do so at every turn for ever. With 19% lying, such windows come in runs, and the runs set p99.

**Options.** Skip the turns of a leader whose windows keep failing, or do not. `tuning.pause_offenders` is the switch, and it stays, as the one for skipping ahead does.
Forecasts of 40 validators at 300/s for 180 s, 19% lying and 20% crashed. Each is the median p99 of seeds 8101 to 8106, in ms, and their range:

| lie | goal | pausing | none |
|---|---|---|---|
| `withholding` | 2,200 | 1,545 (1,305 to 1,764) | 2,325 (2,188 to 2,466) |
| `drip` | 1,700 | **1,748** (1,622 to 1,872) | 2,261 (1,957 to 2,412) |
| `censor` | 2,500 | 2,378 (2,247 to 2,785) | not run: its windows do not fail |
| `equivocating` | 1,700 | 986 (934 to 1,047) | not run |
| `mix` | 2,200 | 1,470 (1,177 to 1,706) | not run |

Pausing wins on every seed. Its price is that an honest leader that fails twice in ten minutes, on a bad link or under overload, sits out two minutes. That costs clients nothing.
Among 1,200 it can do little in a run of minutes: liars with hundreds of keys have two free turns on each.

**What a liar made of the first rule.** It had two ways out, and a liar written to find them took both.

- A leader that votes to skip its own window is excused, as one that has just restarted must be. The liar kept all waiting for 700 ms, and then voted so. Now only an excuse that was there when the wait began counts.
- One good window cleared the record, so every second failure was free. And a last slot that stood only by fallback votes counted as good, though it had cost the longest wait of all. Now time alone clears a record.

**A wrong guess** was that `drip` is set by how late a block may be. With 400 ms in place of 480, the median of seeds 8301 to 8306 was 1,780, which is no better. So it stays missed by 3%.
