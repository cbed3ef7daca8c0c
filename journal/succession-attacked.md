# A succession, attacked

A model that wrote none of [the succession](succession.md) or of [the anchor on one disk](an-anchor-on-the-disk.md) drove real processes from the guides: 3 to 8 validators, on a crowded machine.
It recorded every block that any node called final, and replayed each chain afterwards.

| tried | seen |
|---|---|
| 32 kills of all under a payout, with 90 ms each way, pauses, and 41 to 59% lost. Most killed all twice more just after the succession | No final block was lost, and no line paid twice. In 9 the boundary was above all that survivors knew as final |
| Protocols 1 and 2; folders of 0.3.0; just after an ordinary change; two successions; a frozen account; an intent | All went on, and receipts renewed. The intent lapsed, as its guide says |
| The program, followers, Python and TypeScript, with and without the hash or a cache | None took a succession without it. **Bug [842](bugs/bug-842-replace-every-source.md)** |
| The lost come back; an empty disk | With the hash they learn of it from peers. Without it they wait, and their status does not say why |
| Dropping, lost disks and cold storage across the boundary | All heights came back. **Bug [840](bugs/bug-840-no-restore-after-a-succession.md)** |
| A survivor with 19% that had been down for 160 blocks | It caught up, but the other's 22% could not rebuild the blocks that had been dropped meanwhile. A follower restored them. **The guide and D801 had promised all blocks, and now say this** |
| Survivors from backups, in the place of liars | The void receipt did not renew. A validator that held its block halted at once, and a follower once the chain had passed its height |
| `succeed --hash` killed 50 times; damaged and re-saved testaments; `export` of a follower | Clear refusals, and the same balances. **Bug [841](bugs/bug-841-an-exports-proof.md)** |
| Three power cuts of all, with anchors on the data's disk; a standby that the chain needs | They moved in about 2 s with no operator, and the standby voted in 1.5 s. Another serial waited for `confirm`, and restored files did not vote |

Thirty further kills ran. After one, a replay found 5,910 of 6,000 lines that had receipts. That node was probably a block behind, but its data had been deleted, so that count went unexplained until [the runs below](#the-missing-90-lines).

A power cut was a kill with a new boot id, so no unsynced write was lost. No validator lied.

**The deletion of the first release's anchors** was read too. For a tagged mark the old code took nothing over, and retired it under the same conditions as `former.rs` does. An anchor of 0.3.0 that a move to the disk had retired vouched for no old folder. The planted bug that skips that retirement had gone with it, and is back.

## The missing 90 lines

Another model, which wrote none of this either, repeated those kills 177 times: 3 to 8 validators, 41 to 59% lost, 90 ms each way, and a payout of 6,000 lines. The survivors died up to 0.6 s before the lost, which went on finalizing with the votes in flight.
Each survivor was replayed only once it had reached the highest receipt's height. Each receipt's header and transfer were compared with its block, and so was every header that any node had streamed as final.

| of 176 whole runs | |
|---|---|
| A receipt or a final block was missing from the successor, or a line was paid twice | **0** |
| Some node had called a block final that no survivor knew as final | 51 |
| The journal had saved receipts from before the kill | 34, with 98,656 receipts |
| All were killed twice more just after the succession | 113 |
| **A survivor's height, read as the payout ended, covered under 6,000 lines** | **23**, with 5,024 to 5,999 |

So reading a node early gives just such a count in one run of eight. The first run's data is gone, so this shows a sufficient cause, and cannot show that it was that run's.
In the 177th run the script resumed the payout before the survivors served, and `pay` said to run it again. It had no receipt yet. Run again on the kept folders, it paid 6,000 lines once.

**The code** leaves no receipted block out while nobody lies. A validator counts even its own vote only once that is synced, and the sync covers the block and the certificates before it. The store forgets votes only below its last final block. So [both rounds](succession.md#which-block-to-build-on) leave their trace in the testaments.
From reading only: a lone survivor that dies between logging a final block and the descendant that proves it may lack a header, and `succeed` would then refuse.

`a_block_that_only_the_lost_have_seen_…` now cuts the survivors off with their votes in flight. It fails if a testament leaves out its votes and certificates.

## The drills, from the guides

The same model led one chain of eight through them all, on a crowded machine, with slots of 200 ms, a replay window of 32, and a payout of 500 lines about every 1.5 s. All 209,500 receipts matched their blocks, and the balance was exact.

| drill | seen |
|---|---|
| From 0.3.0, all with `await-restart` at once | 165 s for all, each healthy after 7 s, and protocol 3 came 56 s later. No payout took over 1.1 s |
| A stake, an admission and a removal, by intents | 30 s each, with one command at each validator |
| Three power cuts of all, with anchors on the disk | All were healthy after 1.9 to 2.6 s, with no operator |
| A standby that the chain needs | It voted after 2.7 s |
| Half is lost: `export`, and a succession | The chain moved 1.6 s after the start |
| The three changes on a chain born with protocol 3, with 156 to 284 MB of shares | A stake's 0.1% copied nothing. An admission of 11% copied about 7%, and such a removal about 9%. On the chain from 0.3.0 the stake's change copied 23 MB of old shares, as the guide warns |
| A quarter of four is gone, under 9 million transfers | Dropping went on after a minute. From its first release the log stayed between 405 and 749 MB, sampled every 20 s. Shares grew with the chain |

The log's room comes back in files of 256 MB, after some checkpoints, so three shorter runs showed it only growing. No unsynced write was lost in a power cut, and the standby took folders, not volumes.
An entry, a proposal, an approval, a testament and a config were re-saved in 127 ways. Each gave the clean file's result or a refusal. Attacks on the fixes of 840 to 842 found bugs [901](bugs/bug-901-no-word-of-a-succession.md) and [905](bugs/bug-905-a-failed-export-left-its-proof.md).
