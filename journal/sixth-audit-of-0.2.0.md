# The sixth audit of 0.2.0

[The latest audit](../docs/audit.md) has replaced this one.

[`promises/run`](../promises/check/README.md) records what clients send and get back while real processes fail under load, and holds each record against [the 123 promises](../promises/PROMISES.md).
A model that wrote none of the product ran it on commit `83cedd54`. This is a model review, and no outside audit.

**113 promises held, 9 broke, and 1 was not decided.** No run had a fork, a lost receipt, a lost block, a double payment, a wrong answer or a crash.

## How it was run

    promises/run --old-programs FOLDER    # the folder has the programs of 0.1.0

All 68 scenarios ran once, in a release build, with the proxy's test and `chaos` on the fresh seeds 12456, 63860 and 469274. They took 17 minutes, and offered 7.7 million transfers.
The machine was virtual, with 32 cores. Its host took 1% of the processor time on average, and up to 10%.

## The result

B10 needs many machines. Every other promise that is not in this table held. Runs in bold did not break theirs in the audit before.

| promises | runs, and the worst case | cause or setting |
|---|---|---|
| B5, B11, B16, D7 | `reboot-all`: nothing was final for 35.4 s. B16 also in `power-cuts`, `snapshots-of-all-booted` and `unreadable-tail` | After too many reboots the chain [waits for operators](../docs/design/restarts.md#the-operators-word). No fix can remove that |
| B3, B16, D38 | `hung-disks`: a block was refused for 35.0 s | A node gives no blocks while its disk hangs. No fix can remove that |
| B4 | **`chaos@469274`**: a validator refused a block for 13.6 s | It had lost its disk, and the chain was stalled: [a known issue](../docs/known-issues.md#stored-blocks). It gave the block later |
| B8 | **`chaos@469274`**: 2,751 of 54,971 transfers expired. `relapse`: 9 of 65,094 | None of them was paid. In the first, up to 49% was down, the chain stood for 34 and 12 s, and they lived 29 blocks. Most had last been told `busy` |
| B5, B6 | `burst`: 2.15 s, and 2 of 226 cases had no one-round certificate | Fivefold overload had just begun |
| B5 | `relapse`: 2.5 s; `cut-off`: 2.5 | A long fault was ending. Another validator knew within 1.8 s |
| B5 | `kill-all`: 2.2 s | A restart of all |
| B5 | `liars`: 2.1 s; `slow-disks`: 2.1 | A Byzantine leader's slot; slow syncs |

## What the table does not show

- Some scenarios decide only some promises, and leave out those of time, such as B5. None leaves out a halt, an unpaid transfer, skipped leaders or a wrong answer.
- **While every disk is rolled back, the chain stands and refuses blocks.** It must, for no running node has the latest blocks. As worded, that breaks B4, B5 and B11.
- B14 leaves out a slot whose skip was certified while its leader was still cut off.
- B18 and D25 let a node give final blocks, receipts, outcomes and epoch changes before it serves, as B4 asks.
- [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what it does not try.

The journal has [the review of the changed tests](changed-tests-of-0.2.0.md), [the audit before this one](fifth-audit-of-0.2.0.md), and [that of 0.1.0](audit-of-0.1.0.md).
