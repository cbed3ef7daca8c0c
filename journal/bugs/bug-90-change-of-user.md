# 90. A change of user left the anchor behind

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `c5ddc3a` by an independent tester of operations.

**How it showed.** A validator with 25% of the stake and the default config was launched from a login, and then became a service on a copy of its folder. Later, in a stall, the first folder was run again from that login.
It resumed by itself, and the chain forked. Nobody rebooted, lied or confirmed.

**Cause.** Each user takes the other's [anchor](../../docs/design/restarts.md#the-anchor) for a stranger's file, and cannot write to it. So the first went on vouching for the log as it had been.

**The fix.** Believing other users' files would let any stranger take an anchor's word. But the two users have the key, and a stranger has not. So the first to sign leaves
a *turn*: a link, `….turn-N-PROOF`, where the proof is a hash of the key, the number, and the id that the kernel draws for `/dev/shm` when it is mounted. Where there is no such id, the boot's serves.
A start that finds the last turn to be another user's withdraws its own anchor's word, and takes the next. If it cannot, it stops.

**Test.** The program's `an_anchor_vouches_for_no_copy_after_another_users_life`, which fails if no turn is taken. It needs root. `a_stranger_cannot_pass_for_such_a_user` tries a made-up name.
None of the tester's three runs, with real users, forks now.

**What it cost.** The first start after a change of user waits for `confirm`, if that is in a stall.

**Attacked.** A tester forked it with root on a folder of the other user's, whose turn root took for its own. A turn is now that of the anchor's owner: `even_if_that_user_owns_the_data_folder` failed before.

**What stays open.** A turn must stay in `/dev/shm`, which it may not when its user logs out, and does not at a reboot. That is part of [known issue 1](bug-01-restored-disks.md#what-stays-open-a-life-that-cannot-reach-the-anchor).

## A second `init`

**How it showed.** The same tester ran `init` again, as another user who was not root, and a chain of one validator started afresh. That user cannot read the anchor, and to refuse at the sight of it would let any stranger block a launch.
Another tester forked three validators with one user. The folder was lost and the config no longer named the device: `init` was refused, removed the link to that device as it went, and succeeded when repeated.

**The fix.** A turn used to be taken only by a start that saw another user's files. Now the first is taken just before the key first signs, or at a start that finds an anchor of its own with a vote. So any turn shows a vote, to any user, and `init` is refused on it.
If there is no room, each later vote tries again. Root's `init` has no rule of its own any more. It used to believe any user's anchor, so a stranger could block it with a forged one.
And `init` looks before it changes anything: a refusal withdraws no anchor, and removes the data folder if it has just made it. Where the folder has a log, it makes no anchor.

**Tests.** These of the program's failed before: `init_is_refused_to_another_user_…`, `but_not_even_to_root_on_a_strangers_word`, `the_first_turn_is_taken_once_there_is_room`, `init_is_refused_however_often_…`, `an_init_that_is_refused_costs_no_anchor_its_word`
and `nor_does_it_make_an_anchor_…`. `nor_after_a_life_that_signed_nothing` checks that a forgotten `init` can still be made up for.
With real users, once each: the second user's `init` is refused, a stranger who takes the anchor's name and makes up turns blocks no launch, and the second tester's two runs end in a refusal.

**What it cost.** Each validator has one more link in `/dev/shm`. To delete the anchor is no longer enough to launch the same genesis afresh. Where the first user found no room for a turn, root's `init` is no longer refused.
A stranger can put back a turn that has been cleared away, as at a logout. That costs a `confirm` in a stall, and keeps the validator from starting for as long as the stranger also leaves no room in `/dev/shm`.

## Root

**How it showed.** An independent tester of the anchor found three more cases.

- Root lived once on a new folder, with a config that did not name the usual user's anchor on a device. After a reboot that anchor vouched for the old folder, and the chain forked. Root had only turned down the link and taken a turn, both in memory.
- `sudo tidewater init` on a new disk was not refused, though the usual user's anchor showed a vote.
- Another user's `init` took a turn, though it signs nothing. The validator then waited for `confirm` at its next start in a stall.

**The fix.** Root follows other users' links, and withdraws the anchor itself. Its `init` is refused [as any user's is](#a-second-init). No `init` takes a turn.

A stranger can make such a link. So root opens only a plain file of an anchor's size that belongs to the link's owner, and writes only if it holds this validator's mark. It goes there by handles that open nothing, through no other link and no FUSE mount.
So it does not find an anchor whose link is gone, whose device is away or on FUSE, or whose path has over 15 names, nor any without `/proc`.

**Tests.** The program's `a_device_vouches_for_no_copy_after_a_life_as_root_and_a_reboot`, `init_is_refused_to_root_…` and `another_users_init_takes_no_turn` failed before. `but_a_strangers_link_…` tries a link to another's anchor. All need root.

**Attacked.** Every user's start followed those links, so 20,000 of a stranger's to one forged anchor held it up for 85 s on a busy machine. Now only root follows them, once for each file, and that user's start takes 3 s. That was run by hand, and has no test.
