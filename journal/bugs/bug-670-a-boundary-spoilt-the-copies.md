# 670 and 671. A hand-over could spoil the shares that it copied, and lose blocks

**Fixed. Found** by a model that tested the archive's shards, and wrote none of it.

**How it shows.** After a change of committee, some dropped blocks are `unavailable` for good, though no validator has failed or lied.

**670, never released.** Copying starts when a change is announced. When the old committee retires, the archivist forgets all work in hand, but the half-written drafts stayed on the disk. The next copy of such a volume was appended to its draft,
and that file took the place of the sound one. So the member lost the shares that it had held, too. All heirs copy the same newest volumes first, and all cross the boundary together. Among five equal members, a stake of 1000 to 1001 lost a volume.
It needed a change of most of the stake, until [every change came to retire a committee](../retiring-every-committee.md).

**671, whose code is in 0.3.0.** A validator that is behind neither copies nor remakes, but still picks volumes to remake, and discards the draft of each that it gives up. That could be a copy's, which then went on from its middle. It strikes one member at a time, and the scrub or the next reading finds it.

**Fix.** A copy begins its draft afresh, as every other writer does, and gives way as soon as a maker has taken its volume.

**Why nothing saw it.** We believe that the simulator's and the lab's volumes are so small that a copy is hardly ever half written at a boundary. The crate's own tests began an epoch before any copy, or never.

The three tests in [`drafts.rs`](../../crates/archive/tests/archive/drafts.rs) each lost a block before the fix.
