# The fourth audit of 0.2.0

[The latest audit](../docs/audit.md) has replaced this one.

[`promises/run`](../promises/check/README.md) records what clients send and get back while real processes fail under load, and holds each record against [the 123 promises](../promises/PROMISES.md).
A model that wrote none of the product ran it on commit `1cc6d27a`. This is a model review, and no outside audit.
Only `pay` changed later. `payouts` held on `0737e67b`, one mend before the release.

**113 promises held, 9 broke, and 1 was not decided.** No run had a fork, a lost receipt, a lost block, a double payment, a wrong answer or a crash.

## How it was run

    promises/run --old-programs FOLDER    # the folder has the programs of 0.1.0

All 68 scenarios ran once, in a release build, with the proxy's test and `chaos` on the fresh seeds 40380, 445814 and 714720. All could be judged. They took 17 minutes, and offered 7,703,749 transfers.
The machine was virtual, with 32 Xeon cores and AVX-512. Its host took 5% of the processor time on average, and up to 27%. It took up to 26% during `cut-off` and `kill-all`, whose load generators ran late, so their times are rough.

## The result

Every promise that is not in this table held.

| promises | runs, and the worst case | cause, as the records show it |
|---|---|---|
| B5, B11, B16, D7 | `reboot-all`: nothing was final for 35.4 s. B16 also in `power-cuts`, `snapshots-of-all-booted` and `unreadable-tail` | After too many reboots the chain [waits for operators](../docs/design/restarts.md#the-operators-word). No fix can remove that |
| B3, B16, D38 | `hung-disks`: a block was refused for 34.8 s | A node gives no blocks while its disk hangs. No fix can remove that |
| B8 | `relapse`: 8 of 65,094 transfers expired | A Byzantine validator said `busy`, and the lab resent them only 29 s later. That validator then withheld finality, and empty blocks used up their lives. Another attacker [can expire far more](../docs/known-issues.md#after-a-long-period-without-finality) |
| B14, D73 | `burst-shared`: one leader lost two slots, and the next one. **Both held there in the audit before** | The load had just risen almost sevenfold, on a shared link that drops the excess |
| B5 | `cut-off`: an outcome took 4.6 s, **against 3.6 s before** | Two validators had 40 s of blocks to fetch. Another knew that outcome in 0.6 s |
| B5 | `kill-all`: one slot took 2.6 s | After a restart of all at height 151, one validator took 1.0 s to start and 0.8 s more to resume |
| B5 | `liars`: 2.08 s | Two Byzantine windows came in a row |
| B5 | `slow-disks`: 2.05 s | Every sync took 900 ms |
| B10 | not decided | It needs many machines |

## What the table does not show

- Some scenarios decide only some promises, and leave out those of time, such as B5. None leaves out a halt, an unpaid transfer, skipped leaders or a wrong answer.
- **While every disk is rolled back, the chain stands and refuses blocks.** It must, for no running node has the latest blocks. As worded, that breaks B4, B5 and B11.
- B14 leaves out a slot whose skip was certified while its leader was still cut off. The audit before counted those.
- B18 and D25 let a node give final blocks, receipts, outcomes and epoch changes before it serves, as B4 asks.
- [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what it does not try.

The journal has [the review of the changed tests](changed-tests-of-0.2.0.md), [the audit before this one](third-audit-of-0.2.0.md), and [that of 0.1.0](audit-of-0.1.0.md).
