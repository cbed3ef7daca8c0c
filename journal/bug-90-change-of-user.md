# 90. A change of user left the anchor behind

**Found** on `c5ddc3a` by an independent tester of operations.

**How it showed.** A validator with 25% of the stake and the default config was launched from a login, and then became a service on a copy of its folder. Later, in a stall, the first folder was run again from that login.
It resumed by itself, and the chain forked. Nobody rebooted, lied or confirmed.

**Cause.** Each user takes the other's [anchor](../docs/restarts.md#the-anchor) for a stranger's file, and cannot write to it. So the first went on vouching for the log as it had been.

**The fix.** Believing other users' files would let any stranger take an anchor's word. But the two users have the key, and a stranger has not. So one who finds another user's files under this validator's name leaves
a link, `….turn-N-PROOF`, where the proof is a hash of the key, the boot and the number. A start that finds the last turn to be another user's withdraws its own anchor's word, and takes the next.
On a machine with one user there is no such link.

**Test.** The program's `an_anchor_vouches_for_no_copy_after_another_users_life`, which fails if no turn is taken. It needs root. `a_stranger_cannot_pass_for_such_a_user` tries a made-up name.
None of the tester's three runs, with real users, forks now.

**What it cost.** The first start after a change of user waits for `confirm`, if that is in a stall.

**Attacked.** A tester forked it with root on a folder of the other user's, whose turn root took for its own. A turn is now that of the anchor's owner: `even_if_that_user_owns_the_data_folder` failed before.

**What stays open.** The turn needs room in `/dev/shm`, and must stay there, which it may not when its user logs out, and does not at a reboot, which an anchor on a device outlasts. It is not known where the boot id is another, as in some containers. Nor is one taken for an anchor that the config names within `/dev/shm`.
Those are part of [known issue 1](bug-01-restored-disks.md#what-stays-open-a-life-that-cannot-reach-the-anchor).

And a second `init`, as another user who is not root, is not refused though the first user's anchor shows a vote. The same tester saw a chain of one validator start afresh so. The second user cannot read that anchor, and to refuse
at the sight of it would let any stranger block a launch. A link that only the key can name, left at the first vote, would close it. That was not tried. `init_is_refused_to_another_user_…` is expected to fail.

## Root

**How it showed.** An independent tester of the anchor found three more cases.

- Root lived once on a new folder, with a config that did not name the usual user's anchor on a device. After a reboot that anchor vouched for the old folder, and the chain forked. Root had only turned down the link and taken a turn, both in memory.
- `sudo tidewater init` on a new disk was not refused, though the usual user's anchor showed a vote.
- Another user's `init` took a turn, though it signs nothing. The validator then waited for `confirm` at its next start in a stall.

**The fix.** Root follows other users' links, and withdraws the anchor itself. Its `init` first reads those anchors and the ones in `/dev/shm`, and is refused if one shows a vote, before it changes any. No `init` takes a turn.

A stranger can make such a link. So root opens only a plain file of an anchor's size that belongs to the link's owner, and writes only if it holds this validator's mark. It goes there by handles that open nothing, through no other link and no FUSE mount.
So it does not find an anchor whose link is gone, whose device is away or on FUSE, or whose path has over 15 names, nor any without `/proc`.

**Tests.** The program's `a_device_vouches_for_no_copy_after_a_life_as_root_and_a_reboot`, `init_is_refused_to_root_…` and `another_users_init_takes_no_turn` failed before. `but_a_strangers_link_…` tries a link to another's anchor. All need root.

**What it cost.** A stranger can forge a mark, and so have root's `init` refused. The error names the file, which root can remove. No other user's `init` heeds it, and no `run` does.
