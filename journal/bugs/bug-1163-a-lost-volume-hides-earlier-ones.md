# 1163. One lost volume hid the history below it after a leap

**Fixed. Found** by a model that tried to break the fix of [1008](bug-1008-misled-validator-keeps-forged-blocks.md), and wrote none of the code.

**How it showed.** After a change of stake, every file of one volume was deleted. Three of four validators then moved to new disks in turn, with `shares/` copied. None of 8 earlier blocks came, though all their shares were intact. Release 0.4.0 gave them, so the fix of 1008 had caused this.

**Cause.** After a leap the tree of history is filled in from the tip, and could not pass the lost volume. Every file of a retired committee below it stayed untied, and was neither served nor used. Each new disk and each newcomer joined that state.

**Fix.** No hashes lead across a lost volume, so the tie is [the present committee's word](../../crates/archive/src/vouching.rs), as for a catalogue.

- Once a roll call shows the loss, the validator asks all members which block ends the volume below, and goes further down until one is vouched for.
- One peer's path to a root of history is enough, by [1168](bug-1168-no-path-across-a-lost-volume.md). Without one it takes 20% of the present stake that has tied the block, its own left out. If nobody has, as when all have leapt under 0.4.0, it takes 60% with that block in their files. Only those count who [know the present epoch](bug-1235-a-misled-peer-vouched-for-a-forged-log.md).
- The tree is filled in from there, and the block is [noted in a file](../../crates/store/src/history/vouched.rs). So the validator can vouch for the next who leaps, also after a restart.
- The gap stays open. Headers that come later, or another word, still show a forgery. A leap voids the note, and the committee is asked again eight seconds after each round.

**What we considered, and did not keep.**

| option | why not |
|---|---|
| Serve untied cells to peers | It helps only while some validator has not leapt |
| Only open the peaks, or a root of history, with a peer's nodes | It needs the lost volume's node. A tree that was first filled in after the loss has none |
| Keep the note in the tree, in the place of the missing leaf above | Built. The paths of 1168 need that place, if a volume has an odd number of blocks |
| Take the lost volume's leaves on the same word | The tree would have no gap, so a word of retired keys would never be found out |
| 40% of untied files, which is what decodes | Liars and a fifth that was once misled could then pass a forgery |

**Cost.** None without a lost volume and a leap. With both, each gap takes a roll call and one small question to each member in each round, and about a second. Not measured among 1,200. Validators of 0.4.0 count the question as undecodable, and do not answer, so a fifth must have upgraded.
The rule of 60% assumes that under 40% of the stake keeps forged files of one chain, besides the liars.

**What is left,** by reading. If no member has a path, under 20% has tied the blocks and under 60% has their files, they stay hidden until the lost volume is restored. That takes a second loss, or an upgrade from 0.4.0 with over 40% away. Nothing then tells them from a forgery.

**Tests.** `lost_volumes_hide_no_earlier_one_…` in [`history.rs`](../../crates/cli/tests/program/committee/history.rs) runs real processes, and fails without the fix. [The archive's](../../crates/archive/tests/archive/vouching.rs) try the thresholds with liars, and [the store's](../../crates/store/tests/store/history.rs) `…_vouched_block_…` try forged logs and false words.
