# 218. A key voted twice after a move, a copy, a second `init` or a rollback

**Found** on `3bd97c64` by models that read our limits and our journal, and judged most of each to be a choice.

**How it showed,** on real processes, with three of five keys unless it says otherwise.

| case | before | now |
|---|---|---|
| All stop. Three reboot, lose their folders and run `init` | a fork | `init` is refused |
| `cp -a` puts a backup over the folders and the anchors | a fork | they wait for `confirm` |
| They move to other machines, are confirmed there, and later go back | a fork | `confirm` is refused there |
| They go back 35 s later, beside two whose links take 0.7 s | they resumed in old slots, until the late answers came | they revoke their logs first |
| One of ten is cut off, a copy votes and dies, and the first returns | no double vote could be shown | the same |

**The causes.** Each time the machine knew more than we kept, or a peer knew more than we waited for.

**The fixes.**

- The first vote leaves an empty file beside the key and beside the data folder, and `init` looks for both. We had rejected that because it is not always there. It is there in the likely accident.
- The name of an empty folder repeats the anchor's position. Copying adds names and removes none.
- The data folder notes its machine. To fork by going back, with no liar, over 40% must have moved at once, and that takes `confirm`. So `confirm` refuses a folder from another machine, unless `--left` says that the anchor there is gone.
- A start waits for all its peers, for a sixteenth of its absence and at most 2.2 s. The first 60% may all be behind together.
- After a gap of six windows a running validator asks for its key's votes. Before, it noticed a copy only if a certificate happened to name it, and never while it awaited a fence.
- While it hears 80% voting, a log resumes only after 6.6 s with nothing final, so one bad leader no longer calls up a rolled-back one.

**The tests** are the last five of `crates/cli/tests/program/restarts/moves.rs`, and those of `crates/validator/src/lifecycle/tests/copies.rs`.

**What it cost.** A launch or a start after a reboot takes up to 2.2 s more if any peer is silent. Each sync renames a folder. A return from a long cut takes a round of hellos. `confirm` needs `--left` after a change of host name too, as in a new container.

**Options that lost.**

- *Bind the key file to its machine.* After a lost machine, the key, the config and the genesis must be enough to vote again (D354). A copy beside a first that is cut off has exactly those, and hears the same.
- *Let an anchor lapse.* After a kill of all, starting them must be enough (D7), however late.
- *Refuse `init`, or distrust its log, once the key's first epoch has begun.* Founders and newcomers may start late (D351, D147), and the chain may need them. And peers that have gone on with the key's votes show those anyway.
- *The anchor's times.* `cp -a` restores the one, and `chown` moves the other.

**What is left,** and why. In each of these the validator reads and hears just what it would in a case where a promise makes it vote.

| case | looks like |
|---|---|
| Keys return to anchors that were said to be gone, and hear nobody who holds their later votes | a kill of all, with the rest left dead (D7, D72) |
| The same after a rollback of the whole machine or the anchor's device, or after a run of 0.1.0 that left no trace | the same, or a pause |
| 60% run `init` on new machines, and hear nobody else | a launch (D351) |
| A copy passes its fence, and the first then hears only peers that have none of its votes | a lost machine (D354), and a cut that has healed (B16) |

The question after a gap holds back timeouts, leading and answers, but not the vote for a block that has been executed. Fetching the gap's blocks takes longer than an answer, unless the network orders them otherwise.

**What a model that tested this found.** A devnet stood under a new host name, for it confirms its own disks. The package could write its note only on the data's disk, and now has `/etc/tidewater/voted`. A tally that 0.2.0 had left beside a new folder belied a sound anchor, so only one of the same log counts.
A folder that only 0.2.0 has run on names no machine, so it needs no `--left`. It has the very bytes that it would have after a reboot.

**A restore in place that deletes.** `rsync --inplace --delete` of the anchor's folder took the tally back too, and an old log resumed. But no such tool can rename a folder back: it deletes the new name, and makes another folder with the old one.
So the name now holds a checksum of its own folder's time of birth, which a rename and `chown` keep. A tally that is a copy, with no true one beside it, belies the anchor.

A backup may have no tally, for that is hidden and empty. Then the anchor's times decide after all: each write sets both to the same instant, and a restore sets only one. So an anchor of 0.2.0 that is given to another user just before the upgrade needs a fence or `confirm`.
`an_anchor_that_is_restored_in_place_vouches_for_nothing_…` fails without the fix. A restore that has no tally, deletes the true one, and keeps no times still passes, for it leaves just what a run of 0.2.0 does.

A model that tested this still forked the chain in two ways. One put back only the anchor of a log that had since been lost. So a log that the anchor leaves, or goes back in, now keeps a name beyond any end, which costs an empty folder for each lost disk.
The other restored beside a tally that a run of 0.2.0 had left behind. So the times now decide unless the tally is level with the anchor. `an_anchor_that_is_put_back_to_a_log_…` and `an_anchor_whose_times_or_mode_were_set_…` cover the two.
It also showed the cost above, with the `chown` that the package prints. We keep that wait rather than the fork, and the package and the guide now give the order of steps that avoids it.
A tally also belies a sound anchor if 0.2.0 has since run on an older backup, for that looks just like a restore. So the way back to 0.2.0 now removes the tally.
The next tester found three more faults in these rules, so [one invariant](../the-anchors-tally.md) has replaced them.

**Looked at again, and not done.**

- *Hold back every vote while the question after a gap is open.* A network that can delay the answers beyond the blocks can also delay them for 2.2 s, after which the validator must vote.
- *A second tally in memory, for an anchor on a device.* It would show a rollback of that device only until the next reboot, and outlasting one is what the device is for. The only memory that every run of a key shares is open to all users.

## Could a new design end the rest?

A model that drilled the operators' work, and wrote none of the code, sketched three designs. Each case that is left has the same shape: two runs of one key share no memory, and hear nobody who has heard the other. So a cure must give them a memory to share, or make them two keys. No rule of the anchor's can do either.

| design | what it is | size, as guessed |
|---|---|---|
| shared volumes | The key, its anchor and its log exist once, and move between machines | a page of the guide |
| a signer | One process holds the key and its open votes. A node that takes over gets that record and a new generation, and the old one is refused | 1,000 lines, and a round trip and a sync for each vote |
| an owner's key | A cold key names its member's next voting key with nobody's approval. Voting keys are made in place, and never copied | 800 lines, a new protocol, and seven minutes where a lost disk now costs 13 s |

| case | shared volumes | a signer | an owner's key | why no cheaper cure |
|---|---|---|---|---|
| A return to an anchor that a move left | ends it: nothing is left | ends it | ends it: the old key is out of the committee | It is a kill of all, to the letter (D7). A command that deleted the anchor could be forgotten just as `shred` is |
| Two copies across a partition | ends it, if only one machine can attach them | ends it | ends it | The copy is a lost machine's replacement, which must vote with only its key (D354) |
| A second `init` on a new machine | ends it: the key comes with its anchor | ends it | ends it: the key cannot get there | It is a late founder (D351) |
| A rollback of the anchor's device or folder | no | moves it to the signer's disk | no | The run reads the bytes that it once truly read. It takes a counter that cannot go back, as in a TPM, which cannot be written for each vote |
| A rollback of the machine with its memory | no | ends it, unless the signer is rolled back | no | The process does not even start again |

**Built:** the first, as [a guide](../../docs/guide/moving.md#a-standby). That model saw such a standby vote in 1.3 s on a chain that needed it, where one with a copy 2 s old had not voted after 90 s. `a_standby_that_takes_over_the_volumes_…` pins it, under another boot id and host name. No real volume was moved in either.
It takes away the reason to keep a second copy. It cannot stop anyone from making one, so the row stays among the known issues.

**Not built.**

- *The signer, and the owner's key.* They end the first three cases only if a key can no longer be a file that its operator copies. Both withdraw D354, and neither is small. The owner's key is the better one, for it also ends forgery by retired keys. An operator can have its effect on a move today, by [replacing the key](../../docs/guide/admitting.md), at the price of the others' approvals.
- *An anchor on the data's own disk, sealed to its serial number.* It spares `confirm` after a power cut, but ends no case here, and adds one: a volume that is reverted in place keeps its serial number.
