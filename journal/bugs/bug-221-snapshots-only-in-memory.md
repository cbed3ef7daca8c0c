# 221. A chain that needed its newcomers stood for good after a restart of all

**Who found it.** The simulator, in about one seed in a thousand with changes of committee.

**How it showed.** Leavers were switched off before their release, so old blocks were lost. A later change needed its newcomers, and all members restarted before those had synced. The newcomers stopped at the first lost block.
Seeds 3000585, 3000777, 3402799, 3403794, 3871774 and 3873397 were traced on 0.2.0, and all are this bug.

**The cause.** Snapshots were kept only in memory, and only new blocks bring a new one.

**The fix.** A validator saves its certified snapshot, with the certificate, in the file `snapshot`. It loads that only when it has no other, its ledger stands, and a peer asks. One holder is enough.
Two more ways to the same halt were found by reading, and closed:

- A joiner kept to the highest certificate that it had seen, though nobody had that snapshot any more. It now gives one up after 11 s with no page.
- One that lacked fewer blocks than it had never leapt, though the next was lost. It now does once the chain has stood for 55 s, unless damage has cut its own chain short, for then its log may hold last copies.

**The tests.** `needed_newcomers_join_though_snapshots_and_old_blocks_are_lost`, the three in `attacks/saved_snapshot.rs`, and, with real files, `a_chain_that_has_restarted_gives_a_saved_snapshot_…`. Each fails without its part of the fix.

**The cost.** At most 1 MB/s of writes on average, and room for two snapshots: 1.1 GB at ten million accounts. To load one takes about as much memory as to join from it. Neither was measured. The folder's format keeps its number, for 0.2.0 ignores the file.

**A fault of the first version.** It leapt whenever a block had not come for 44 s. A model that tested the archive, and wrote none of this, kept long datagrams from a validator for 52 s. At the heal the snapshot outran the block, and the validator gave up all its whole blocks.
Now the chain must stand too, blocks do not give way to that snapshot, and it is held for 11 s after it has come whole, which shows that the network works. `a_long_fault_of_the_network_makes_nobody_give_up_its_blocks` fails without that.

**Other ways.**

| way | why not |
|---|---|
| Take the boundary's snapshot from its draft | Its certificate needs 60% of the old committee, which may have gone by then |
| Take the last one again as the log is replayed | It needs the same 60%, all within one interval, and ties checkpoints to snapshots' heights |
| Save one only in a stall | A power cut comes first, as in 3871774 |

**What remains.** All may restart before any has saved a snapshot beyond the lost blocks, as just after an upgrade. Then the blocks must be restored from a follower.
A new snapshot of the standing ledger would not help: the chain needs the newcomer, so those who have a ledger are under 60%, and cannot certify it. The newcomer could take it on the word of a fifth, and then add its own.
We chose not to, for a fifth could then write any balance, which now takes 60%. `a_needed_sleeper_joins_though_nobody_has_saved_a_snapshot` is expected to fail.
