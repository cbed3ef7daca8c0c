# Cold storage and the clock after a boot, attacked

A model that wrote neither tried [cold storage](cold-storage.md) and [the clock's rule for boots](bugs/bug-480-clock-set-by-hand.md) on real processes. It found [500, 501](bugs/bug-500-cold-storage-without-its-epochs.md) and [502](bugs/bug-502-false-jump-after-a-boot.md).

## What held

One chain replaced its only key by three. Another was founded by 0.3.0's program, and moved to protocol 3 first. On each, the retired key then ran on a copy of its old disk.

| tried | result |
|---|---|
| 25 kills of two exports at once, 12 kills with a file of 24 MB, four exports at once, and five full disks | No partial file. All resumed |
| Empty, cut, renamed and missing files, and a folder or a dead link in a file's place | The check names each. An export notices only the last file, or the one before a gap |
| Forged files among true ones, and an export from the retired key onto a true folder | Refused, where the change was known |
| `restore` from a forged folder | The validator refuses it. The command stops there, even with an honest node in `--from` |
| `restore` from a folder that ends before the change, or whose epochs are old | It brings what it can prove, names the rest, and gives 1. All three validators then served the true blocks |
| Most commands as a user who is not root, with keys through `/dev/fd`, and `confirm` and `restore` | All work, though the process is not dumpable |
| After a boot, a jump back by an hour. After 700 s of uptime, one ahead by a day | No block is misdated |

## What is left

- Between a retirement's announcement and its boundary, `check-blocks` calls a true folder possibly forged, for an offline check counts the last change as begun. Exports go on.
- `restore` asks a node in `--from` for each volume that the folder lacks. With a validator that had lost them too, it had not ended after 150 s, for about 200 volumes.
- Those two have since been mended, as bugs [903](bugs/bug-903-a-true-folder-called-forged.md) and [904](bugs/bug-904-restore-waited-for-each-lost-volume.md).
- From the code, not tried: on a file system with no hard links, such as exFAT, a file is written in place, so a kill can leave it cut. The next export and the check name it.
- After a boot, a false jump of a day misdated a lone validator's blocks by a day within 20 s, at slots of 200 ms. That is the price of 480.
- One run of the scenario `clocks` dated every block rightly, but broke B5 and D2 in one slot, which took 2.6 s, just after the first jump. It had development programs, and a load of 220 on 32 cores, so it decides nothing about time. It was not repeated.
