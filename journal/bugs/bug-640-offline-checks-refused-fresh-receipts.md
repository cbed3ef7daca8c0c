# 640. Offline checks refused fresh receipts while any change was announced

**Found** by a model that tested the retirement of every committee, and wrote none of it.

**How it showed.** A shop paid, ran `tidewater epochs` every second, and verified each receipt, while one stake of five rose from 10 to 11. `verify` ended with `untied` for 76 of 131 receipts, and `renew` cannot help before the boundary. On a usual chain that is seven minutes at each admission. The Python guide's own `chain.verify(receipt)` asks the same question, with no file. Release 0.3.0 passed all 141 beside a like run.

**The cause.** An offline check counted every known change as begun. That had been rare, while only a large change retired anybody.

| option | |
|---|---|
| Say in the epochs file whether the last change has begun | That word would be stale within minutes, and a file is kept for months. |
| Keep a pending change out of the file | The shop would then take forgeries from the boundary until its next fetch. |
| The online rule: two slots for each block to come, and ten seconds | It believes the old keys for up to seven minutes after the boundary. Online a node can end that. Offline nothing can. |
| **One slot for each block, and nothing more** | The boundary cannot come much sooner, so the committee has yet to retire. |

**The fix.** Unless the change overturns the committee, a certified header has an honest vote, and so a true date and height. It passes while the blocks up to the boundary cannot have been made since its date, or since the announcement's. An epoch that is known to have begun, or has the trusted hash, overrules the clock. Renewal still counts every change as begun.

**What it costs.** An offline check now reads the clock. One that is set back into those minutes, on a machine that knows the change only from a file, passes a skipped block that a leaver has completed. Dates lag after a stall, so receipts are then refused until the time has leapt: after a stall of 40 s, 24 of 96 were. Without one it was 1 of 87, in TypeScript.

**The tests** are `offline_a_small_change_refuses_no_receipt_…`, its twin in TypeScript, and `a_shop_that_checks_offline_…`.

**It is open again.** A clock that was 67 s slow let this fix pass a forged receipt ([bug 1030](bug-1030-a-verdict-rested-on-the-clock.md)). That is worse than a refusal, so the fix is undone. D640 keeps its words and is broken, and [`a_shop_that_checks_offline_…`](../../crates/cli/tests/program/committee/renewal.rs) is an expected failure. The two other tests now demand the refusal.
