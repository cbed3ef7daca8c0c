# The anchor's tally

**The problem.** A backup that is copied over the anchor keeps the file, and so its seal. [The name of an empty folder](bugs/bug-218-a-key-votes-twice.md) shows that, for no restore can rename a folder back.
We had added a rule for each case that a tester found, and the next tester found three more: [403](bugs/bug-403-anchor-restored-twice.md), [404](bugs/bug-404-sound-anchor-belied.md) and [405](bugs/bug-405-a-log-with-no-tally.md).

**The invariant.** Each log has one name, with an end that never falls and up to two marks that it admits. No mark that was ever written lies beyond that end. None is admitted but the anchor's own and, during a write, the next.

- A write admits the next mark, writes the anchor, and then admits that mark alone. So a kill anywhere leaves the anchor admitted.
- A start records its verdict. If the anchor was put back, nobody knows how far its log had come, so the end becomes the highest number.
- A mark beyond the end is believed, unless its times or a copied name show a restore. So most renames need no sync on a device.

**How we know.** A test runs the real rules on a model of the folder. It tries all sequences of four starts, writes and restores, with a backup after each, eight ways to restore, and a kill or a power cut at each step. No old anchor may vouch, and no sound one be belied.
It fails if any of the renames or syncs of a write, or the start's record, is left out. It does not notice if a belied log's end is not raised, which helps only in the cases that it excuses. We ran it once with five steps, for three minutes.

**What it costs.** Each sync of the log renames the folder twice, where it was once. On a device, a start syncs the folder twice. So does each write, once, while a restored log is shorter than it had been, and for the rest of that log's life if the anchor itself was restored.

**What is left.** The test excuses the first two by name.

- A restore without times deletes the log's name, and brings none. That leaves what a run of 0.2.0 does.
- A power cut undoes the last renames on a device, and a backup that was made in those seconds is then copied over that device.
- Release 0.2.0 has followed the log, and no start of this one has seen how far.

**Options that lost.**

- *Make no name for a mark that is left behind.* That mends 403 alone.
- *Rename only after the write, when the log grows.* A mark that a kill has cut off would then have no name, and could be put back after the log has taken another turn.
- *Sync every rename.* That closes the second case above, but each vote would wait for a second sync, to guard a device whose one rule is that it is never restored.
- *A new file whenever the anchor goes back.* Its seal would void all earlier marks. But the lock must pass to it, and it needs room.
- *A serial number in the mark.* Its 32 bytes are full, and 0.2.0 must still read them.
