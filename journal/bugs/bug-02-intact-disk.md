# 2. A validator on its own intact disk waited for an operator

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `136a673` by an independent attacker of restarts and votes; and by the first check of the promises; and by an independent reader of our own notes and failing seeds.

**How it showed.** With 20% crashed and 19% silent, which is within the promises, a validator of 2% was killed and started again on its own disk. Only 61% could answer it,
so the chain stood until a person ran `tidewater confirm`.

**Cause.** That of [bug 1](bug-01-restored-disks.md), from the other side: a log was trusted on answers from 80%, because nothing on the machine could tell it from a backup.

**The fix.** [The anchor](../../docs/design/restarts.md#the-anchor) tells them apart, and an anchored log needs answers from only over 60%. `init` sets it, so with the generated config and no setting a chain
launches, and resumes after a kill, a crash or an upgrade of all.

**Tests.** The program's tests [`restarts::intact`](../../crates/cli/tests/program/restarts/intact.rs), of which `nor_with_a_third_that_stays_dead` is this bug and never ends on `136a673`, and the simulator's `an_intact_disk…`.
`tools/check_package.py` upgrades the package's service with nobody to confirm. The planted bugs `anchored-at-eighty` and `anchor-unheeded` undo the fix, and are caught.

**The first reproductions now.** The simulated case has its next certificate within 2 s on 12 seeds of 12, with no operator. `scenarios/operator.toml` took seven confirmations, and takes none.

**What it cost.** The time from appending a vote to its sync's return, over 1,000 votes on one virtual disk, on idle cores of a busy machine:

| the log is | the anchor is | median | p99 |
|---|---|---|---|
| on the disk | none | 0.29 ms | 1.44 ms |
| on the disk | in memory, as by default | 0.31 ms | 1.89 ms |
| in memory | none | 0.03 ms | 0.86 ms |
| in memory | on the disk | 0.32 ms | 1.82 ms |

So the default adds about 0.02 ms to a vote, and an anchor on a device adds one whole sync of that device, here 0.3 ms. The two syncs cannot overlap, for the anchor must never be ahead of the log.
The machine had only one disk, so a log and an anchor on two were not timed together. [Bug 1](bug-01-restored-disks.md) has the cost in availability.

**Attacked.** Another user could take the anchor's name after a reboot, and the validator then waited for its operator after each kill in a stall. It now takes a name that nobody can guess: `nor_keep_an_anchor_from_it_by_taking_the_name`.
Of 54 kills at the steps of `init`, two left an empty log that no launch could use, and that `init` refused to begin again. It now takes that for none: `an_init_that_was_cut_short_can_be_repeated`.

The search for an anchor with another ending let any user stop every start, by mounting a FUSE file system at such a name, which nobody else may look at. That now counts as another's file
(`nor_stop_a_start_by_mounting_something_there`, which runs only as root).

A second name for the anchor's file did the same as taking its name ([bug 1](bug-01-restored-disks.md)), and so did a blank anchor of ours that came first by its name: `nor_put_a_blank_one_in_its_place`.

**Memory that is full** at a start used to leave the validator without an anchor until its next. It now keeps the empty file, which says nothing, and each sync tries again: `memory_that_was_full_at_the_start_takes_the_anchor_once_it_has_room`.
A stranger who never lets go, or who uses up the files too, remains [a known issue](../../README.md#known-issues). Only another place can help, and [the config can name one](../../docs/guide/operating.md#the-anchor). We have no default for it:

| place | why not |
|---|---|
| the times of the empty file, which take no room | Tried by hand. They outlast full memory, but a stranger who uses up the files leaves no file to put them on |
| System V shared memory | Tried by hand. One user took all 4,096 segments, and another then got none |
| a disk, bound to the boot | A snapshot that is rolled back without a reboot takes it along, and the chain can fork |
| `/run` | It needs root |
| `/run/user`, or the kernel's keyring | Each has a quota for each user. But a start in another namespace or unit may not see it, and would leave that anchor behind. That risks a fork to spare a `confirm`. Not tried |

**Exactly 60% stayed open at first.** The check from outside found it in `backup-fork`, where 19% lie and 21% are restored. The other 60% could make certificates, but those of them who restart wait for answers from *over* 60%, and so for ever.
`an_intact_disk_resumes_while_the_liars_and_the_lost_logs_have_exactly_two_fifths` was expected to fail.

The requirement said *over* 60%, so the rule stood. We tried exactly 60% on a copy: it is `reaches` for `exceeds` in [`Rejoin::tally`](../../crates/validator/src/lifecycle/rejoin.rs). **It is safe under the same assumption, and mends this.**

| check | with exactly 60% |
|---|---|
| the model, with an anchor or a true `confirm`, on ten splits of the stake | No second vote and no fork. There the answers play no part in safety. |
| the model, with a false word | No split forks that did not before. In four that did, the lost votes may now be held by an honest 40% that is silent, even where that knows the block to be final. |
| no answer trails a receipt, by argument only | The answers share at least 20% with a block's voters, where it was over 20%. That is enough while liars and wrongly trusted logs have under 20%. |
| the simulator | The test above no longer fails. Seeds 0 to 299 pass, and so do 21 other tests of old disks, lost logs and power cuts. |
| `backup-fork`, once, on real processes | A block is final 2.3 s after the heal, all 39,942 transfers are paid, and its six promises hold. With the rule as it was, 33,048 were never paid. |

**We then took that rule,** for we had wrongly thought it a corner: three of five equal validators are exactly 60%. On real processes they paid, one was restarted with its disk and anchor, and the chain stood for good.
At exactly 20% lying two certificates can conflict anyway, so "over" bought nothing. Two checks of the simulator's oracle say whose answer a validator cannot have done without. Both moved with the rule, from any 40% of the stake to any stake over 40%.

## A damaged note

An independent tester of operations flipped a bit in `anchored-at`, and the validator would not start, though its device was mounted. The note has no checksum and no spare, so it then names an anchor that is missing.
That errs on the safe side, and the error names the note, which the operator can delete. A second copy in the note would mend it. That was not tried: `a_damaged_note_of_the_device_…` is expected to fail.
