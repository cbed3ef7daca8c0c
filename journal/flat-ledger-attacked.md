# The flat ledger and its snapshots, attacked

A model that wrote none of [the ledger](flat-ledger.md) or [its snapshots](snapshots-that-follow-changes.md) tested them on real processes. It found no wrong balance and no wrong root, and one
bug: [an old snapshot kept every later change in memory](bugs/bug-660-an-old-snapshot-kept-every-change.md). The machine was at a load of 300 to 600, so no time here means anything.

## Against a model of its own

Six validators and a follower ran a chain with a fee, an issuer and a tight cap on accounts. The load swept accounts, opened others, minted, burnt and emptied the fee account, with quiet stretches between.
Nodes were killed one at a time or all at once, paused, and started with empty disks or without their checkpoints. A script replayed the blocks, numbered the accounts and cut the pages as
[the formats](../docs/reference/formats.md#snapshots) say, with none of the project's code.

| chain | transfers | numbers given out again | roots equal to the model's | proofs checked |
|---|---|---|---|---|
| begun by 0.3.0, both releases mixed, upgraded in turn, moved to protocol 3 | 33,040 | 13,933 | 43 of protocol 2, and 9 of 3 | 2,298 |
| the same, with another seed | 96,823 | 42,726 | 51 of protocol 2, and 24 of 3 | 5,866 |
| protocol 3 from the start | 25,891 | 10,788 | 65 | 1,851 |
| the same, with another seed | 64,853 | 27,734 | 61 | 3,984 |

Every receipt and every proven balance agreed with it. `genesis --protocol 2` wrote the same two files as 0.3.0.

## In the lab

Every transfer opened an account, and the checker found no wrong answer in any run.

- Three changes of committee, fee and slot time, with restarts at the boundaries: all promises held, with six joins.
- 19% equivocating, with a pause, a partition and empty disks: all was paid at 400 a second, though slots took over 2 s. At 2,500 the validators got 0.07 cores each, and the chain hardly moved.
  At 1,000 nothing was final for 20 s, and 1,675 transfers expired. Side by side on that seed, this program then left 17,956 unpaid, with a stall of 11 s, and the older one 21,957. So we blame the machine, which is not proven.
- A million accounts and a liar that serves false snapshots: an empty disk joined when snapshots were 19 s apart. At 10 s it finished none in time and fetched blocks, and with a second validator rolled back
  2,787 transfers went unanswered. That run had no control. The run with the join stalled for 15 s before its fault, and the older program, run beside it, for 9 s at the same instant.

## By reading

- **The reads without a lock** hold under weak ordering. A reader that sees any word of a new address or balance has acquired the link and the saved address that were stored before it. Only x86 ran them.
- **Finalizing may trust the draft's ids.** A draft is built from the very batches of its block, in their order, or is a leader's trial, which can only differ in length. `insert` compares the counts.
- **D602 is narrower than it sounds.** The default least balance of so large a genesis is half the mean. One with a poorer account is refused, and told to lower `--least-balance`. None of that size was made.
- The thread that saves snapshots holds the next one while it rests. At full load that keeps changes of about the snapshot's own size, even past the limit.
