# The fifth audit of 0.2.0

[The latest audit](../docs/audit.md) has replaced this one. The chain that "could not be fetched" was most likely [a hang of the lab](bugs/bug-145-hidden-boundary.md).

[`promises/run`](../promises/check/README.md) records what clients send and get back while real processes fail under load, and holds each record against [the 123 promises](../promises/PROMISES.md).
A model that wrote none of the product ran it on commit `d05225b8`. This is a model review, and no outside audit.

**112 promises held, 10 broke, and 1 was not decided.** No record shows a fork, a lost receipt, a double payment, a wrong answer or a crash. **One run's chain could not be fetched whole, so a loss there is not ruled out.**

## How it was run

    promises/run --old-programs FOLDER    # the folder has the programs of 0.1.0

All 68 scenarios ran once, in a release build, with the proxy's test and `chaos` on the fresh seeds 253234, 611941 and 618739. They took 18 minutes, and offered over 7.6 million transfers.
The machine was virtual, with 32 cores. Its host took 5% of the processor time on average, and up to 29%.
A false start on an earlier commit was stopped after four verdicts. It too broke B5 in `hundred`.

## The result

Every promise that is not in this table held. Runs in bold did not break theirs in the audit before.

| promises | runs, and the worst case | cause or setting |
|---|---|---|
| B3, B20 | **`boundary-kills`**: the lab could not fetch the whole chain | Not found |
| B5, B11, B16, D7 | `reboot-all`: nothing was final for 35.3 s. B16 also in `power-cuts`, `snapshots-of-all-booted` and `unreadable-tail` | After too many reboots the chain [waits for operators](../docs/design/restarts.md#the-operators-word). No fix can remove that |
| B3, B16, D38 | `hung-disks`: a block was refused for 35.0 s | A node gives no blocks while its disk hangs. No fix can remove that |
| B8 | **`chaos@618739`**: 8,110 of 54,888 transfers expired. **`chaos@253234`**: 85. `relapse`: 10 | Not traced. In the first, they lived 13 blocks, and finality came 30 s after a heal |
| B5, B6 | **`burst`**: 2.2 s, and 7 blocks had no one-round certificate | Fivefold overload had just begun |
| D46 | **`cut-off`**: a till's true answer took 10.2 s | Not traced |
| B5 | `cut-off`: 5.1 s; **`pauses`**: 2.5; **`relapse`**: 2.4; **`far-behind`**: 2.1 | A long fault was ending. Another validator knew within 1.1 s |
| B5 | `kill-all`: 2.8 s; **`hundred`**: 2.3 | Restarts of all |
| B5 | `liars`: 2.45 s; `slow-disks`: 2.1 | A Byzantine leader's slot; slow syncs |

## What the table does not show

- Some scenarios decide only some promises, and leave out those of time, such as B5. None leaves out a halt, an unpaid transfer, skipped leaders or a wrong answer.
- **While every disk is rolled back, the chain stands and refuses blocks.** It must, for no running node has the latest blocks. As worded, that breaks B4, B5 and B11.
- B14 leaves out a slot whose skip was certified while its leader was still cut off.
- B18 and D25 let a node give final blocks, receipts, outcomes and epoch changes before it serves, as B4 asks.
- [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what it does not try.

The journal has [the review of the changed tests](changed-tests-of-0.2.0.md), [the audit before this one](fourth-audit-of-0.2.0.md), and [that of 0.1.0](audit-of-0.1.0.md).
