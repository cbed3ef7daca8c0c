# 33. Disks filled after an absence

**Found** on `136a673` by independent attackers of the store and the archive, and of logs, disks and clocks.

**How it showed.** A quarter of the stake was away for 16 s of full blocks, and leapt over them. Then nothing was dropped for 66 s. By that ratio two days away are eight more days of whole blocks, or 7 TB on every disk.
And with 21% silent from the launch, `TidewaterNotDropping` never fired.

**Cause.** Peers drop the oldest volume first, and wait for 80% to hold its shares. Those who came back remade it last. The alert asked that something had been dropped before.

**The fix.** When 20% of the stake has kept calling for one volume for 2 s, [that and the later ones go first](../../crates/archive/src/route.rs). Heeding any one caller would let one key choose the order for all.
The alert also fires once the height has passed the new gauge `tidewater_retain_blocks`.

**Tests.** `dropping_resumes_as_soon_as_four_fifths_are_back`, and a case in `ops/alerts.test.yml`.

**What it cost.** While peers wait, the volumes that they have already dropped wait behind those.

**Attacked.** Nothing broke. The alert's test fails with the old rule. By reading, liars just short of a fifth need only one honest validator that keeps calling for an old volume to send all remakers down one
path from there. They cannot choose that volume, and it is no worse than one order for all.

## What stays open

While 21% is silent, nothing is dropped. The rule of 80% stays: less the liars, who may have answered falsely, and the 20% that may vanish, it leaves just the 40% that decodes. Nobody can tell whether the silent
are the liars, so any lower threshold trades a full disk for lost blocks.

With these shares that is exact. Say that 79% has answered, and all drop. The silent 21% may be honest and without shares. Then 19.9% of those who answered may have lied, and 20% may vanish, which leaves 39.1%, and no stripe decodes.
Waiting does not help, for a silent liar and an honest validator that is cut off look the same for ever. Two ways are safe, and both keep more:

- A code that decodes from 20% would let 60% do. It doubles the archive, for good.
- One who drops on less than 80% could also keep the cells of enough of the silent to make up the difference. At 79% that is 2.5% of the history, and at 60% half of it. But those cells must be asked for, scrubbed,
  remade and given up again, and a large validator's cannot be split. That is a new format and a new protocol. It has only been reasoned about.

`blocks_are_dropped_while_just_over_a_fifth_is_silent` is expected to fail.
