# 145. The lab hung when no stream had announced a boundary block

**Fixed, in the lab.** No block was lost, and `tidewater` has not changed.

**How it showed.** In the audit of `d05225b8`, `boundary-kills` broke B3 and B20 with "could not fetch the whole chain". The fetch had ended, at height 207. The lab then hung in "checking the record" until it was stopped.
The judge said the same of every run with no report, and nobody counted the saved blocks. That record is gone, so the cause below is shown for our own runs, and inferred for that one.

**A wrong guess** was that the lab waited for something that the product never served. In that phase the validators are gone, and it reads only files.

**The cause.** The report learnt where an epoch ends only from a `final` event of its boundary block. A stream has no memory, and this scenario kills all as that block is voted on.
If it became final before any watched stream had opened again, the report listed all ten billion slots of that epoch, at 32 bytes each. Both hung labs were in `Watch::slots`, and we ended them at 3 GB.
Both had saved every block (155 and 202), and the checker verified those and replayed them.

**The fix.** An epoch ends with its last block that was announced, or named as a parent. If the boundary's child is hidden too, the hidden slots count as part of the next, which only makes that look slower.
The judge still breaks B3 and B20 with no report. It now says whether the audit did not end, lacks blocks, or saved all and had no report.

| `boundary-kills`, on its own seed | runs | boundary hidden | hung | every block saved |
|---|---|---|---|---|
| before, eight or nine at once on 12 cores | 16 | 2 | those 2 | 16 |
| after, the same | 57 | 10 | 0 | 57 |
| after, each on three idle cores | 12 | 3 | 0 | 12 |

The last twelve broke no promise, and those three of them ended at height 207. All 73 crowded runs, many of them beside a compiler, broke promises of time: mostly D46 and B5, and some B4, B6, B8, B14, D2, D16, D33 or D58.
An old block was refused for up to 20 s there. Those were not traced.

**The tests.** `an_epoch_ends_though_…` in [`slots.rs`](../../testing/report/src/slots.rs), and three cases of B3 in [`doctor.py`](../../promises/check/doctor.py).

## Two false alarms in the crowded runs

Both broke B15, at the first height after the second boundary. They came in the first 24 runs after the fix above, and in none of the 45 after their own.

- **"A receipt that does not verify", in two runs.** The checker found those receipts valid. The lab's client had met a new epoch, and the validator was killed while it asked for the change.
  It called the proof false, and kept that verdict for all who sent the same one. Now it keeps no verdict of an unknown epoch, and a validator that gives no answer at all only loses its stream. The checker still judges that proof.
  One that answers without the change is blamed as before. `a_proof_that_came_before_its_epoch_…` in [`receipts.rs`](../../testing/runner/src/load/receipts.rs) tests the verdict. No test or later run has lost a stream in that way.
- **`verify` refused a receipt of the TypeScript client, in three runs.** The side client gave it no epochs file, so it knew only the epochs that other commands had remembered. Its words were not recorded.
  In each run, other receipts of that block verify with what the program remembered in the end, and are of an unknown epoch without it. That file was written up to 1 s earlier, and we infer that its sync had not ended.
  The side client now fetches the epochs when `verify` asks for them, and records a refusal. One run in which `verify` remembered nothing went that way, and kept D48 and D49.
