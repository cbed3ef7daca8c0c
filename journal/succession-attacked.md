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

Thirty further kills ran. After one, a replay found 5,910 of 6,000 lines that had receipts. That node was probably a block behind, but its data had been deleted, so **that count is unexplained.** A repeat found all 6,000.

A power cut was a kill with a new boot id, so no unsynced write was lost. No validator lied.

**The deletion of the first release's anchors** was read too. For a tagged mark the old code took nothing over, and retired it under the same conditions as `former.rs` does. An anchor of 0.3.0 that a move to the disk had retired vouched for no old folder. The planted bug that skips that retirement had gone with it, and is back.
