# Protocol 3 and the root of history, attacked

A model that wrote none of it ran chains of 0.3.0, of protocols 1 and 2, as real processes. Payouts ran throughout, and each run compared the payee's balance at the nodes with the lines that were reported paid. The machine was crowded, so nothing was timed.

## What broke

| | |
|---|---|
| [526](bugs/bug-526-upgrade-without-the-history.md) | A chain that had lost old blocks took the upgrade, and could then enact nothing. |
| [525](bugs/bug-525-long-hole-in-the-tree.md) | A long hole in the file `history` was never mended. |
| [527](bugs/bug-527-laggard-makes-all-look-old.md) | One old node among `--api` made `enact` call all validators old. |
| [528](bugs/bug-528-upgrade-scenarios-end-on-link-5.md) | The lab's rehearsals of an upgrade failed on link version 6. |

## What held

- Mixed releases through changes that either release proposed, and a validator that went back to 0.3.0 before the upgrade.
- The upgrade with 20% still on 0.3.0, and with 40% under `--force`, also with all killed after the announcement. The laggards stop at the announcement, say why, and go on once upgraded. With 60% on 0.3.0 the proposal waits, the chain goes on with a third of its slots skipped, and it passes once 60% has upgraded.
- A validator and followers of 0.3.0 that woke after the first root, with an old or an empty folder, and 0.3.0 started on a folder of protocol 3.
- A committee that was wholly replaced under 0.3.0, and again by the upgrade itself, with newcomers that started late or leavers that stopped at once. Receipts of both were renewed by headers (100 to 270 kB), and after `--history-root` by a path (2 to 3 kB).
- Kills of one, two or all at announcements and boundaries, with empty disks, and with `history` deleted, cut, zeroed, flipped, random or another node's. No two nodes ever gave different paths, and all gave every path in the end. Scattered damage is mended one look-up at a time, so it took up to four passes.
- With the history at only 16% of the stake, a pending change cost 3 of 133 slots. Payouts, a snapshot sync and a follower from a snapshot went on.
- A sweep of the fee account at the cap was not paid before, during or after the upgrade. No lying leader was tried on real processes.
- Two runs of the lab with three changes and faults at each boundary, one with 15% Byzantine.
- 440 new seeds of the simulator, from 3000100000, 3003100000, 3003200000, 3007100000, 3008100000, 3008200000 and 3009100000.

## Not tried

The programs of 0.1.0 and 0.2.0, a chain of over 2,000 blocks, and a later protocol on real processes. `restore` reads as a client does, and the validator that takes its blocks is strict, so it needs no `require_known_protocols`.
