# The third audit of 0.2.0

[The latest audit](../docs/audit.md) has replaced this one.

[`promises/run`](../promises/check/README.md) records what clients send and get back while real processes fail under load, and holds each record against [the 121 promises](../promises/PROMISES.md).
A model that wrote none of the product ran it on commit `a35b5841`. This is a model review, and no outside audit.

**103 promises held, 11 broke, and 7 were not decided.** No run had a fork, a lost receipt, a lost block, a double payment, a wrong answer or a crash. All eleven promises of epochs, fees and issuance held.

## How it was run

    promises/run --old-programs FOLDER    # the folder has the programs of 0.1.0

That ran all 62 scenarios, the proxy's test, and `chaos` with the fresh seeds 62185, 117971 and 624722. Each ran once, in a release build, and all could be made and judged. They took 16 minutes, and offered 7,565,323 transfers.
The machine was virtual, with 32 Xeon cores and AVX-512. Its host took 5% of the processor time on average, and up to 14%. No load generator ran late.

## The result

Every promise that is not in this table held.

| promises | runs, and the worst case | cause, as the records show it |
|---|---|---|
| B5, B11, B16, D7 | `reboot-all`: nothing was final for 35.6 s. B16 also in `power-cuts`, `snapshots-of-all-booted` and `unreadable-tail` | After too many reboots the chain [waits for operators](../docs/design/restarts.md#the-operators-word). No fix can remove that |
| B3, B16, D38 | `hung-disks`: a block was refused for 34.9 s | A node gives no blocks while its disk hangs. No fix can remove that |
| B8 | `relapse`: 20,794 of 65,094 transfers expired. **In the audit before, 5,111 did** | With 22% down, a Byzantine 19% kept the chain from finality for 47 s. Its empty blocks used up the transfers' lives |
| B8 | `chaos@117971`: 3,810 of 55,190 expired | They had a life of 13 blocks, and overlapping faults all but stopped the chain for 35 s |
| B5 | `cut-off`: an outcome took 3.6 s. `pauses`: 2.6 s | A validator that returns has a backlog to fetch. The others had those outcomes within 0.5 s |
| B5 | `liars` and `slow-disks`: 2.1 s. `hundred`: one slot took 2.3 s | A Byzantine leader put off an outcome, or every sync took 900 ms. The cause in `hundred` is not known |
| B6 | `burst`: one block of 221 has no one-round certificate | It came during the overload |
| B14 | `backup-fork` and `boundary-partitions`: two honest leaders in a row were skipped | Both came within 2 s of a heal. In the second, those leaders had been cut off across a boundary |
| D25 | `boundary-disks`: a validator gave `/v1/epochs` before it served | That route ignored a lost disk. That is mended, and D25 held in one run on `2af195f1`, where a crowded machine broke D46 |
| D46 | `slow-disks`: 4 payments of 80 took over 10 s, and one 12.6 s | Every sync took 900 ms. The slowest were refusals, by the TypeScript client |
| B10, D85 to D90 | not decided | B10 needs many machines, and the others have no scenario |

## What the table does not show

- Some scenarios decide only some promises, and leave out those of time, such as B5. None leaves out a halt, an unpaid transfer, skipped leaders or a wrong answer.
- **While every disk is rolled back, the chain stands and refuses blocks.** It must, for no running node has the latest blocks. As worded, that breaks B4, B5 and B11.
- B18 and D25 let a node give final blocks, receipts, outcomes and epoch changes before it serves, as B4 asks.
- [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what it does not try.

The journal has [the review of the changed tests](../journal/changed-tests-of-0.2.0.md), [the audit before this one](../journal/second-audit-of-0.2.0.md), and [that of 0.1.0](../journal/audit-of-0.1.0.md).
