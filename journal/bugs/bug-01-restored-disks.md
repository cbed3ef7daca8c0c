# 1. Restored disks forked the chain

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `136a673` by an independent attacker of restarts and votes; and by the first check of the promises; and by an independent reader of our own notes and failing seeds.

**How it showed.** Validators that were restored from backups resumed by themselves, and replaced blocks that merchants had receipts for. Nobody lied, and nobody confirmed anything.
It took 40% restored while 20% was cut off, or all restored from backups ten seconds old.

**Cause.** A log was trusted once 80% of the stake had answered without showing a vote that it lacked. Answers cannot show that a log is whole, and those of other restored validators counted too.
A higher threshold only moves the line: with all restored, all answer. The two cases can differ only in something that the validator reads and the restore did not touch.

**The fix.** [The anchor](../../docs/design/restarts.md#the-anchor) is that something, and no log is trusted on answers alone any more. One that the anchor shows to be old is revoked. One with no anchor waits for a fence or for `confirm`, and vouches for nobody.
`init` is refused where the anchor shows a vote. `tidewater status` says why a validator waits, and what its operator must know.

**The option that lost** kept the 80% rule for a folder with no anchor whose files are provably no copies, by inode, birth time and change time. In one run of each case, on five validators (nine for the second):

| | before | with that option | now |
|---|---|---|---|
| all reboot | resumes | resumes | **waits for operators** |
| four of nine reboot | resumes | resumes | **waits for an operator** |
| a reboot between `init` and the launch | launches | launches | **waits for operators** |
| all are restored from copies, with a reboot or without | **forks** | stands | stands |
| all are rolled back by snapshots | **forks** | stands | stands |
| all are rolled back by snapshots, and reboot | **forks** | **forks** | stands |

The last row is the usual way to restore a machine, and a fault may cost time but never a right answer.

**Tests.** The program's tests [`restarts`](../../crates/cli/tests/program/restarts/mod.rs), on real processes, the store's `anchor`, and the simulator's `an_old_disk_…`.
On `136a673` the tests of copies, of snapshots and of `init` fail.
[The model check](../../spec/README.md#trusting-a-log) covers the rule, and seeds draw reboots and snapshots. The planted bugs `trusted-at-eighty` and `copy-anchored` undo the fix, and are caught.

**The first reproductions now.** `scenarios/backup-of-two-fifths.toml`, which forked, passes with all 5,474 transfers final. So does `snapshot-of-two-fifths.toml`, which adds a reboot.
With all four validators restored from backups ten seconds old, nothing forks and the chain stands. The lab fails that run only for the audit that it cannot make.

**What it cost.**

- When over 40% of the stake reboots at once, the chain waits until operators confirm their disks, or have put [their anchors on devices](../../docs/guide/operating.md#the-anchor). A container needs the host's `/dev/shm`.
- With 40% on old disks the chain stands, as it does with empty ones.
- The same genesis cannot be launched afresh on a machine where it has voted, until the anchor and the links beside it are deleted, or the machine reboots.
- A log that is [wrongly trusted](../../docs/design/restarts.md#the-exact-assumption) now needs answers from over 60%, where an unconfirmed one needed 80%.
- [About 0.02 ms a vote](bug-02-intact-disk.md).

**Attacked.** Three ways to leave an anchor behind by accident each forked a chain of one validator, after a rollback to the stop before: its device was not mounted for one start; the config stopped naming it, and was then restored;
the usual one had the wrong mode for one start. Now the folder notes an anchor that is on a device, does not start without it, and withdraws its word when the config names another; and a usual anchor that cannot be had is replaced by one that comes first from then on.
That costs a validator whose device has died one step of its operator's. Two smaller holes are closed too. An old copy that had dropped its first files passed for unknown, and so could be confirmed, if the key had since voted from a new folder. And a file
on the data's own file system was taken if it was mounted elsewhere. The tests are in `restarts::anchors` and the store's `anchor`. What held: 32 kills at the writes and syncs of a start and its first votes, with either kind of anchor,
after each of which the folder resumed unaided and a copy from that moment was later found old.

**Attacked again.** An anchor that had been out of sight for one start still vouched for a rollback, though the anchor that had stood in for it lay beside it and was further on: one that the config had named in memory
(`nor_one_that_the_config_named_in_memory`), and one with another ending (`nor_a_spare_that_could_not_be_had_for_a_start`). Now an anchor that finds another ahead of it, and not yet withdrawn, gives up its own word too.
The guide's steps left an anchor with another ending behind, took a reboot to remove one on a device, and left a validator whose device had died with none. What held: 149 kills in or just after a leap, and six just after a fence.

**And a third time.** Three more ways had an anchor vouch for a rollback. Each has a test in the store's `anchor` that failed before.

| how | now | test |
|---|---|---|
| A second name for the file made it seem another's, for as long as the name stayed. Any user can add one where `fs.protected_hardlinks` is 0 | A file with several names is ours if it holds our mark, and anchors are told apart by inode | `a_second_name_hides_no_anchor`, and the program's `nor_hide_an_anchor_by_linking_to_it` |
| The config named one anchor in memory, then another, and was restored | The folder notes such an anchor too, and withdraws its word | `nor_does_one_in_memory_once_the_config_has_named_another` |
| Of two anchors that both vouched, the one with the longer log was taken for the later. After a restore it need not be | Neither vouches. That costs a `confirm`, if one comes back into sight at a start in a stall | `nor_one_that_was_out_of_sight_while_another_followed_a_shorter_log` |

The tests make the links as the file's owner. The last one leaves the folder's note in place when it restores the log. A whole restore takes the note back too, so there the other anchor is found only if it has the usual name.

**Attacked.** Two holes that rest on a machine's settings had been found by reading. Both were real.

- **Where FUSE has `user_allow_other`,** a stranger's mount in `/dev/shm` could pose as an anchor of ours. In one run by hand, on one validator, it was rolled back with the disk, and the chain forked. One that never answered hung the start.
  Such a mount is now passed over unasked, and that run stands: `nor_hang_it_with_a_mount_that_is_open_to_all`. By reading, one that is made just between that look and the next can still hang or fail that start, but holds no anchor.
- **Where `fs.protected_hardlinks` is 0,** a stranger could keep the anchor that a move deleted, and put it back. The steps of a move now overwrite it first: `even_if_a_stranger_has_kept_a_link_to_each_and_puts_it_back` fails with `rm`.

With these changes the program's tests `restarts` pass, and `promises/run snapshot-fork` broke nothing, in one run.

## An emptied folder and a changed config

The config names an anchor, the folder is emptied, the config is changed, and both are later restored. The folder's note had gone with it, so nothing said where that anchor was meanwhile, and it still vouched. An attacker of the anchor had found that.

Now a start also leaves a link to a named anchor in `/dev/shm`, under the path of the data folder. A later start on that path withdraws the word of each anchor that it finds so, whatever its folder holds.
The store's `an_anchor_that_neither_the_config_nor_an_emptied_folder_names_…` failed before. So did the program's `not_even_if_the_folder_was_emptied_too`, which has a device.
The cost: one start with a wrong config, on an emptied folder, now costs the right folder its anchor until it next votes. And until a reboot, a former anchor that can be read and not written stops a start.

An independent tester of that fix forked three real validators in two more ways, and both are closed:

- **The device was unmounted** while the folder was empty. The link led nowhere, and was passed over. Now a link to a device stops a start, as the folder's note would have, until the device is back or the link is deleted.
  The test is `nor_does_it_start_on_an_emptied_folder_while_the_device_is_away`.
- **The folder's path was spelt otherwise,** with `..`. There is now a link under its real path too. The test is `however_the_path_of_that_folder_is_spelt`.

Both tests failed before, and neither of the tester's runs forks now.
At first the link stopped only a folder with no log. A second tester forked the chain with a backup from before the folder had its note, so it now stops any. An operator who gives up a device must therefore delete the link too,
and `a_validator_does_not_go_on_without_the_device_…` has that step and a refusal before it.
A third tester forked it with a device that stayed mounted and failed every read, for an anchor that could not be read was taken for none of ours. That now stops the start: `nor_does_another_take_its_place_while_it_cannot_be_read` failed before.

A fourth tester then forked it in eight ways, each with a named anchor that was out of reach for one life:

| the way | the fix | test |
|---|---|---|
| The validator ran with no anchor: its file had the wrong mode, its folder was out of sight or closed, or a stranger had left no room for the link to an absent device | Such a life leaves a link that says so. The next start that has that anchor withdraws its word | `a_life_with_no_anchor_costs_the_named_one_its_word` |
| Another `/run` was in its place, with a second anchor at the same path | A link's name says which file it is for, and one for another file counts in the same way | `so_does_one_with_another_file_in_its_place` |
| It ran once as root, on a new folder, and took the anchor for a stranger's | Another user's anchor at a named path stops a start | `nor_does_it_start_beside_a_named_anchor_that_is_another_users` |
| A device's anchor could not be opened, or its path had been in memory before | It is out of reach unless it opens, and a link of the wrong kind is replaced | `nor_while_its_anchor_is_listed_and_cannot_be_opened`, `nor_if_the_same_path_was_in_memory_before` |

The first three tests failed before. The last two were written later, and each fails with its fix undone. None of those runs forks now. The cost is that a life without its anchor takes that anchor's word until the validator next votes, even if it never voted.
A fifth tester found that such a link was lost if that life had another folder, or if a start with another anchor came between (`even_if_a_start_with_another_anchor_comes_between`). And a stranger could block a start
by leaving 32 bytes in a folder that all can write. Those three are mended, and that was not attacked again.

## A link that must stand

**How it showed.** That fifth tester also forked the chain when the life without the anchor was root's, whose links the usual user ignores. A reader of the code saw that a full `/dev/shm` or a reboot would do as well.
An independent tester of operations forked it with the usual anchor, after one life as root on a new folder.

**Cause.** An anchor vouched unless a life without it had left a trace. So each way of losing a trace was a fork, and each tester found another.

**The fix** turns that round. A named anchor in memory vouches only while its link stands, and each start turns down all links but its own. Losing a link now costs a `confirm`, and no safety.

| the way | now | test |
|---|---|---|
| No room for a link, or the links are cleared | Turning one down is a rename, which takes no room, and a missing link is as one that is down | `or_one_that_can_leave_no_trace` |
| The life is root's | Root turns down any user's link, and withdraws any user's anchor in `/dev/shm` that has this validator's mark. It believes neither | `or_one_as_root`, `nor_does_the_usual_one_outlast_a_life_as_root` |
| It has another folder, and the same anchor, named within `/dev/shm` | A link to the anchor that the config names always counts | `or_one_in_another_folder` |
| A reboot takes the link to a device that is away, and the folder has no note | A config that names an anchor which may be on a device does not start without it | `not_even_after_a_reboot` |

All five tests failed before. A link is renamed, and not removed, so that a stranger gains nothing by a second name for it: `even_if_a_stranger_puts_the_link_back`.

**The option that lost** was that no config starts without the anchor that it names. It does nothing where another `/run` is in its place, and a stranger who took the name in a shared folder could block a start.

**What it cost.** A validator whose named anchor is in memory waits for `confirm` at a start in a stall if its link could not be made or has been removed, or is root's after a `chown` of the rest, or if each start has a `/dev/shm` of its own.
One whose config names a missing folder outside `/dev/shm` and `/run` no longer starts. Nor does one that cannot turn down a link of its own, as when `/dev/shm` is read-only.

**Attacked.** A tester found that `/var/run` was not taken for `/run` (`also_under_the_old_name_of_run`), and a false warning under the shipped unit, which forbids `chown`. Both are mended.

## Six more ways, closed

These were known issues. Each test is the program's, and failed before.

| the life that left the anchor behind | now | test |
|---|---|---|
| Its config named another folder and anchor, and the first anchor was named within `/dev/shm` | Only the lab's anchors, `/dev/shm/tidewater-lab-*`, are exempt from links and turns, for it runs several chains of one genesis on a machine | `even_if_the_first_was_named_within_shared_memory` |
| It was another user's, with such an anchor | The same | `a_turn_is_taken_for_an_anchor_that_is_named_…` |
| It was another user's, and `/dev/shm` was full | The first user has left [a turn](bug-90-change-of-user.md), which no stranger can make up. So the second may stop if it cannot take the next | `a_user_who_cannot_take_the_turn_does_not_start` |
| It was another user's, and saw another boot id | A turn is bound to the id of `/dev/shm`, which a container shares if it shares that memory | `a_turn_is_known_under_another_boot_id` |
| The device was away, and it made a new anchor on the bare mount point | A start makes no anchor on a disk | `nor_on_the_bare_mount_point` |
| The device was away, and had been mounted under `/run` | A device is refused there, and in a folder that all can write to | `a_device_is_refused_where_it_would_not_be_missed` |

The cost is that an operator who gives a device to a validator that has run [makes the file](../../docs/guide/operating.md#the-anchor).

## What stays open: a life that cannot reach the anchor

Each way has three lives. The first leaves a folder and an anchor. The second votes without that anchor. The third starts on what the first left, in a stall.
If the second has changed nothing that the third can read, the third reads what it would after a mere kill, or a power cut if the anchor is on a device, and [hears the same](#what-stays-open-a-key-that-comes-back). It must resume from that.
So the only fix is that the second does not vote, and none is possible where the second reads just what a life does that must.

| the second life | reads the same as | so |
|---|---|---|
| has another `/dev/shm`, and no note or config leads it to the anchor | a key that has moved to a new machine | no fix is possible |
| comes after a reboot, on a folder with no note, and its config does not name the device | a validator with the generated config, whose disk has been replaced | no fix is possible. A note elsewhere on the machine would need a place that any user can write and no restore touches, which is what the device was for |
| is another user's, sees no turn, and has no room for one | one beside a stranger who has made such files and filled `/dev/shm` | no fix is possible, unless any stranger may keep a validator out |
| is another user's, and sees no turn, for a reboot came before it. Another comes after it, and the anchor is on a device | the second row, if its config does not name the device. If it does, it stops | no fix is possible |
| is another user's and takes its turn, which a logout or a reboot then clears | nothing else: it sees the first user's turn | **a fix exists, and is not in** |
| sees another boot id, on a kernel that gives `/dev/shm` no id | one beside a stranger who repeats the turns of an earlier boot | no fix is possible with turns, unless a stranger may take an anchor's word at each boot |
| finds the device away, and the anchor's folder in memory or open to all | one whose config names an anchor in such a folder, after a reboot | **a fix exists, and is not in** |

For the fifth we tried that no user but root starts while the last turn is another's. With real users that closed it. But once a logout had cleared a user's own turn, a stranger put it back, and with that one link kept the validator from ever starting:
only root or a reboot could remove it. So the guide's step stays: delete the anchor before a change of user.

For the last, a start could make anchors only under `/dev/shm` and `/run`, and stop without one anywhere else. An anchor in other memory would then need its operator after each reboot. That was not tried. The guide's folder is inside the device, and so is missing with it.

Where no turn is to be seen, another user's `init` also reads what a first one does beside a stranger's files, and is not refused.
`a_life_as_a_third_user_…`, `a_device_vouches_for_no_copy_…` and `init_is_refused_to_another_user_where_…` are expected to fail.

## What stays open: a key that comes back

A key votes on a second machine, and then goes back to the folder and the anchor that it left on the first, which has not rebooted. With six of nine doing so while three are away, the chain forks, where it used to wait.

Those six read the same files and hear the same answers as after a kill of all with three left dead, and bug 2 is that they must resume from that. So only something that changes on the first machine can close it. We went through these:

| | why it does not close it |
|---|---|
| peers record each start of a key | Two quorums of 60% need share only liars and those that moved. Here the six are a quorum by themselves. We put it in the model: with 19% lying and 3% moved it forks if 61% must record a start, and holds at 62%, though not with 4% moved. But only 61% are sure to answer, and a move looks like a reboot, so silent liars beside a crashed fifth could then keep a rebooted validator out for good (`peers_who_record_starts_…`). |
| peers show it its later votes | They do. Those who hold them are among the silent. |
| a clean stop gives up the anchor | An upgrade of all would wait for operators, and a move after a crash would still leave it. |
| an anchor expires | A move and its undoing can take less time than an outage that must need nobody, and safety would rest on a clock. |
| the new machine demands proof that the old anchor is gone | The old machine may be dead. A way round that for the dead is a way round it for all. |

So **no fix is possible** while both of these hold: a key can go to a new machine without the old one's help, as it must when that is dead; and an intact disk resumes unaided with 39% silent.
By the first, nothing on the old machine need change. By the second, it may not wait for those who know.

What can be seen is used. An anchor that finds that its log has gone on without it vouches no more, and nor does one that the config has replaced. A vote that an answer or a certificate shows revokes the log.
The steps of a move delete the anchor, and `keys_that_come_back_stand_if_their_anchors_were_removed_as_they_left` shows that to be enough. Without that step it is [a known issue](../../README.md#known-issues).
