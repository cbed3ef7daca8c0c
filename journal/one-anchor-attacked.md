# The one anchor, attacked

**The problem.** [The new anchor](one-anchor.md) had been tested only by its author. So a model that wrote none of it played an operator on the real programs, this release and 0.1.0.
Each machine was a mount namespace with its own `/run`, `/dev/shm`, boot id, device and users. The operator made mistakes, but never confirmed a copy. A *fork* below means that a final payment of 250 was gone from the balance.

## What was found

| the operator | outcome | mended by |
|---|---|---|
| drops the device's link and its setting, runs, and rolls the machine back | fork | the note |
| copies the anchor to a second drive or to `/run`, runs, and goes back to the first with a backup | fork | the note and the seal |
| runs 0.1.0, logs out or reboots, restores a backup and upgrades | fork | the note |
| does that after an upgrade that was killed midway | an old log voted | noting first |
| runs a devnet's key of 0.1.0 by hand as root, then `devnet`, then the earlier copy | an old log voted | the note |
| restores all of a machine's files with `tar`, the device's included | fork | the seal |
| runs 0.1.0 as another user, restores a backup and upgrades | fork | one exception fewer: the refusal was only for a first start |
| runs `init` after the guide's steps to a device, under another boot id, or behind a link after a reboot | fork | a vote needs no seal |
| runs the `init` of 0.1.0, starts, and puts the true folder back | the true log was revoked | a mark without a vote is no rival to one with |
| links the folder to the data's file system, with the setting off | accepted, where 0.1.0 refused | a link is checked as a device is |
| upgrades with a device that only the data folder names | believed, where 0.1.0 did not | it vouches for nothing |
| upgrades after 0.1.0 was once run with `sudo` | told to mount a device | the refusal gives the `chown` |

The author had named the first and the third. The two before the last were found by reading, and shown by tests.

**The note.** Half of these were one kind: a data folder went on while its anchor stayed behind, and a rollback brought the two together again. To drop both link and setting looks deliberate, but it is what one does when a device will not mount, and one snapshot of the root disk undoes both.
So the folder again notes where its anchor is, and a start with another anchor retires that one. The code that retires an anchor of 0.1.0 already did all but write the note.
In the first design a damaged note stopped the start. Now a note binds only a start whose own anchor has no mark.

**The seal.** A mark on a device was sealed to no file, so that every copy of it vouched, even in `/run`. Now every mark is tied to its file, and only the boot is left out on a device.

Release 0.1.0 reads the same notes, but withdraws only a mark whose checksum it can verify. These were judged by reading:

| to make a downgrade safe | verdict |
|---|---|
| A new folder format | Nobody could go back |
| A note that makes 0.1.0 refuse | Its message says to delete the note, which leaves the anchor vouching |
| Vouch only while the retired anchor is still in `/dev/shm` | Every logout would cost a `confirm` again |
| The old checksum, and 16 bits of the file's id in the spare bytes | One copy in 65,536 would vouch |
| **That, with 32 more bits mixed into the folder's id** | **Chosen** |

Our first version wrote the note last, which was a wrong guess. A kill at each write, sync, rename and unlink of the upgrade left an anchor that 0.1.0 could not find at 5 of the first 22 points. With the note first, none of 33 did, and none needed a `confirm` to go on with the upgrade.

## What held

- **Races.** Of four starts of one key at once, as root and as its user, exactly one ran in each of 40 rounds. With 0.1.0 as one of them, on copies from before the upgrade, two stayed up in 5 of 40. The likely cause is that a logout had left it neither an old anchor nor a note to meet our lock by. Whether both voted was not checked.
- **Second copies.** No lone validator exited in 36 restarts and moves, 12 of them with a fifth of all datagrams lost. All 9 stray copies exited with status 4, and of two that started together exactly one stayed, 9 times. Delay and reordering were not tried.
- **An upgrade under load.** Four validators went up, down and up again in turn, and were then all killed. All 4,423 payments of 16 clients were final and in the balance, with no `confirm` and no evidence.
- **Frozen and running validators** whose anchor, link, device or data folder was taken away let no old log vote.

## Random sequences

A driver drew such steps for one validator, alone or among four. It checked that only the folder that last voted was ever trusted, that it needed no `confirm` while it had its anchor, and that every payment was in the balance.
Its first form missed even the known forks, for they need the backup from just before the last run. With a step that rolls the data, config, link, user and program back together, it found the unmended program trusting an old log in 10 of 87 sequences.

After the main fixes that happened in none of 268 sequences on a chain of one, and in 3 of 33 among four. One was a run of 0.1.0 on an empty folder. The other two rolled back to a snapshot from before the device, voted, and rolled forward again. Both are limits, below.
Release 0.1.0 itself trusted an old log four times.

## What cannot be closed

In each of these the validator reads exactly what it read at a time when it had to go on.

- **A second `init` once the anchor is deleted.** The machine is as it was before the first. A mark beside the key would be restored or copied with the key, and a mounted secret has no room for one.
- **Old bytes in the very file,** as `cp` writes them, or a snapshot of the device. Only the file's time of change would tell, which no mark can know before it is written, and which `chown` moves too.
- **A run of 0.1.0 that cannot withdraw the anchor,** because its folder has no note or its user no access, and whose own anchor is then cleared away. No trace of it is left. Deleting the anchor before a downgrade prevents it.
- **A run without a device's link, setting and note,** as after a rollback to a snapshot from before the device. That is a run under another `/run/tidewater`.

**An anchor of 0.1.0 cannot stay on its device unaided.** Only its config and its folder lead there. After a reboot a run with another config has neither, so to go on believing that file would keep the fork that the new design removed. Only root can make a path that every run takes.
Refusing the start would take a validator down to spare it a `confirm`, so the warning stays.

A retired anchor names the folder of the last start, and 0.1.0 revokes any other. So a downgrade straight after a start on the wrong folder costs a fence, which is why the changelog says to go back only while the chain moves.

## The tests that had been changed

Most of the deleted ones tested turns, signposts and spares. These still applied, and are back: a stranger's FUSE mount, an anchor that is shredded and put back from a hard link, a read-only device, full memory, a damaged note, and a refused `init` that changes no anchor.
The device's test had let a copied file stand for a reboot, and so required the fault above. It now changes the boot id.

The simulator's oracle gave way only at exactly 40%, as resuming on exactly 60% requires. The promise checker's reboot is stricter, for it must find each validator's anchor.
The comparison of mounts that tells subvolumes of btrfs has no test now: the old one mounted a single file of an overlay, and only folders are compared.
