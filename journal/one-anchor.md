# One anchor, in one place

**The problem.** Tester after tester forked [the first anchor](bugs/bug-01-restored-disks.md), and each fix added a rule: spares, two notes, signposts, turns. That came to 1,013 lines around an idea of 29, and two runs with the default config still failed.
After a second user's run, a logout and a restored backup, a final payment of 250 was gone. And when a logout cleared `/dev/shm` under a running validator, it wrote on to a file with no name, a second `init` was taken, and the two copies forked.

All were of one kind: **a run voted without the anchor that a later run believed.** Four choices allowed that: a folder that all can write to, several users, a path in the config, and running on without an anchor.
So each start had to hunt down every other anchor, and whatever hid one was a fork.

**The decision.** All four are gone. The anchor is in `/run/tidewater`, which one user owns, and nothing is signed without the lock on it. [The design](../docs/design/restarts.md#the-anchor) has the rules.
We had rejected `/run` for needing root, and had ruled that a missing anchor must never stop a validator, because a stranger might be the cause. That was the wrong guess: in a folder that no stranger can touch, stopping is safe, and it is the only fix.

The options below were judged by reading, and only the chosen ones were built.

## Local chains, with no root

| where another folder is named | verdict |
|---|---|
| A flag, a variable or the config | It is the old hole: one run has it, and the next does not |
| A prefix that the product knows, as the lab had | The same, and the lab then tests other rules than operators get |
| A user namespace with its own `/run` | Not every user may make one, and a devnet's validator could not be started again by hand |
| The genesis, if all its addresses are loopback | It cannot be lost. But it guesses, it misses the lab on many hosts, and a rehearsal on one machine would not meet the real rules |
| A tag in the seed itself | It cannot be lost either, but a devnet of 0.1.0 has random seeds |
| A second line in the key file | Every run has it. But `head -1`, or a key typed from paper, drops it, and an operator could add one |
| **That line, with the seed masked by its hash** | **Chosen.** An edit gives another key, which no genesis lists |

The mask is no secret, and guards only against slips: whoever computes it could as well patch the program. Only `devnet` rewrites a key, in its own folder, where it also confirms every disk.

## The device

A path in the config cannot be made safe. After a reboot, a run whose config lacks the line reads nothing that leads to the device. A copy of the mark on the device, read only when `/run` has none, fails in the same way.
So the path is the machine's: `/run/tidewater` is a link, which `tmpfiles.d` makes at each boot.

The link alone would be worse than before, for one made by hand goes at a reboot, and root or the package then makes a plain folder. So a mark outlasts a reboot only with `anchor_on_device`, which refuses to start without the link.
To leave that anchor behind takes undoing both, which is giving the device up.

The price is that a config of 0.1.0 that names a device loses that benefit until root makes the link. We let it start, with a warning: it is safe, and refusing would have stopped it in the midst of an upgrade.

## When the file goes

A lock on a file with no name keeps nobody out. So each write of the mark and each signature first compares the path's inode with the locked one, at the cost of one `lstat`, and a thread does so every 100 ms for a validator that is idle.
Simply stopping would have been shorter, but a logout would then end every devnet, and lose its anchors. So it takes a new file, and first withdraws the old one, which may only have been moved aside.

Where `/run` is on a disk, as in most containers, a restore or an old container could bring an anchor back within one boot. Refusing such a `/run` would have stopped every container that runs as root.
Instead the seal covers the file's inode and birth time, and the id of `/dev/shm`, which is new at each start of a container.

## The upgrade

A start looks for the anchors of 0.1.0, takes their mark, and overwrites them with one that vouches for nothing. It holds their locks, so the old program cannot start beside it.

- Copying the mark is not enough, for 0.1.0 did not believe every anchor that matched. A link that is down, a change of user or two anchors that differ each cost the mark its word.
- Deleting the old file would let the old program's `init` pass. A mark beyond any log would make that program revoke a sound log, so that a chain which went back to it could stand for good. The retired mark does neither.
- An old anchor that is live again shows a downgrade, and costs the new one its word.
- If another user ran the old program, that anchor cannot be retired, so the first start is refused until it is handed over.

This is `store/src/anchor/migration.rs`, and can go with the support for 0.1.0.

## What was run

- With the programs of 0.1.0, three validators were upgraded in turn, two of them in a stall, with the default anchor, one named in memory and one on a device. None needed `confirm`, and nor did a devnet, as a user without root.
  The old program was then started on backups from the moment of the upgrade, and none voted.
- The program's `restarts::users` plays real users and root, where the tests run as root. `restarts::anchors` clears the folder under a validator, and takes its device and its link away. The store's `anchor` and `anchor_migration` cover the rest.
- The planted bugs `anchor-loss-unseen` and `old-anchor-unretired` undo two of the rules.

Neither systemd nor a container was run.

## What cannot be closed

[A later test](one-anchor-attacked.md) found more forks, and closed the usual case of a downgrade.

A key that votes under another `/run/tidewater`, and [comes back](bugs/bug-01-restored-disks.md#what-stays-open-a-key-that-comes-back) to the folder and the anchor that it left. That is another machine, a container with a folder of its own, or a folder that root has swapped while the validator was down.
A downgrade whose anchor is then cleared away is the same. And to delete the anchor of a validator that is stopped or frozen is a reboot, after which a false `init` is taken.

## Details of the design as built

- Only the folder's owner and root may write there.
- A validator needs the lock on that file, and checks before every signature that the file is still in its place. If not, it takes a new one, or stops.
- The anchor is sealed to that very file and to the machine's boot, so a copy vouches for nothing.
- [The name of an empty folder](the-anchors-tally.md) beside it repeats what it says, so one that `cp` or `rsync` has put back vouches for nothing either.
- The data folder notes where its anchor is. A start with another anchor first withdraws the noted one.
