# The flat ledger, without an undo

## The problem

Every validator's core thread spent 1.24 µs on a transfer, half of it in the ledger. A sketch that changed one array of balances in place, with
an undo log, took 95 ns where the ledger took 617. It opened no account, took no fee, and held one block executed at a time.

All times here are provisional. They are from a virtual machine with 32 cores at a load of 200 to 300, where the old ledger took three times its
617 ns. Old and new ran side by side, so the ratios mean more than the times.

## The options

| | for | against |
|---|---|---|
| One array in place, with an undo log | the fewest misses | One line of blocks at a time. At every hand-over a leader tries transfers on a certified block while that block's child still comes in, and each turn between the two would undo and redo a block. A leader who equivocates could order such turns. Not built |
| A mark in each row, naming the last draft that wrote it | no table for a draft, unless it has a rival | Two ways to find a balance, of which the rare one guards forks. Drafts would write to the ledger. Not built |
| **A table for each draft, as before, and every line asked for ahead** | nothing to undo, so a reader can only ever see final state; the interface stays | a look into each block that is not final: about four more lines a transfer than the sketch |

## What changed

- **An account is one row:** address, balance and [a link for snapshots](snapshots-that-follow-changes.md), 48 bytes. It was two columns. A slice's numbers are still
  only guesses, which the row confirms.
- **One table type** serves the index, the replay window and the drafts. A search is one cache line, and its place can be asked for ahead. `hashbrown` takes
  two, and does not tell where. It grows without reading any row.
- **Execution has three stages,** six transfers apart: the index, then all else, then the rules. Before, it read ahead by loads, which fill the processor's window where a prefetch does not.
- **Finalizing takes the draft's own list of ids,** and no longer reads the block's transfers again.
- **The register** is sorted by the first bits of each id: 54 ns a transfer became 25, by itself.

The first four were not measured apart. Prefetching alone, in the old tables, had gained 17%.

## What it gains

`cargo bench -p tidewater-ledger -- 10000000 62`, with mimalloc, in ns a transfer, three runs each. The caches are emptied between blocks, and a snapshot is held.

| | before | after |
|---|---|---|
| a live block: addresses and execution | 1,321; 1,326; 1,250 | 528; 616; 548 |
| a leader: trial and numbers | 1,437; 1,501; 1,271 | 725; 789; 758 |
| a fetched block | 1,057; 1,063; 1,003 | 662; 709; 657 |
| finalizing | 570; 595; 548 | 218; 219; 224 |
| loading the genesis, in seconds | 8.4; 8.7; 8.3 | 2.5; 2.8; 2.5 |

So it is 2.4 times as fast, where the sketch was about five times with its addresses. `tidewater-lab solo`, one among 1,200 at 48,000/s with a million scattered accounts,
in cores, before the change of the register:

| | before | after |
|---|---|---|
| the core thread | 0.151; 0.147 | 0.126; 0.123 |
| all | 0.639; 0.626 | 0.609; 0.602 |

That is 0.5 µs a transfer, and **far from the aim of 0.30 cores.** Signatures took 0.25 and the network 0.10 in the same runs. Ten validators were not measured.

## What is left

- Nearly half of the ledger's samples are in the loops that prefetch. We take that for walks of the page tables, but this machine has no counters to show it. Huge pages
  [have stalled validators](full-blocks.md), and the allocator turns them off for the whole process.
- On the core thread, copying each transfer into its block is now the largest single item, and the block's tree comes soon after.
- **A wrong lead.** A release build that is incremental and has `lto = "off"` inlines neither `array::map` nor `Zip::new`, and they stand out in its profile. Both programs
  above were built so. The bench was not.
- The forecasts still charge the old ledger's costs.

## How it is checked

`tests/model.rs` and `tests/money.rs` hold it to plain models, as before. They apply one transfer at a time, which never fills the stages. So `tests/blocks.rs` gives slices of up to
200 transfers, with right, wrong and missing guesses, to rival drafts while their ancestors become final. Its chain has a fee, an issuer and a cap, and accounts that open and empty. It caught each of four planted bugs: ancestors read in the wrong order, a replay sought only in the parent, a guess taken unchecked, and a snapshot that follows one link.

The lab's busy accounts had the lowest numbers. A rank is now multiplied by a prime, modulo the count. That draws nothing, so a seed keeps its times, ranks and amounts. The simulator's draws did not change.
