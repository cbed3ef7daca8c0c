# 643. After a hasty turnover nobody had the peaks of history

**Found** by the simulator's seeds 3003001058 and 3003001023, in which no further change was ever announced. **Partly open.**

**The first seed.** The only founder left, and all four newcomers started after the boundary, from its snapshot. They asked only each other for the peaks. The founder was switched off 200 ms later, long before its release, and took the headers with it.

**The fix.** A validator whose tip is a boundary block also asks the committee that has just ended, unless that has retired. It takes the word of 60%, which is what it has just taken the whole ledger on. A fifth would not do, for the answers may come after the retirement.

**The second seed** was the simulator's fault. The newcomers had filled the tree in from the founders' catalogues, and a restart of all then lost it. A real store keeps it in the file `history`, and now the simulated disk keeps it too.

**What is left.** The leavers may stop in the round trip before their answers. Then changes wait until they are switched on again, or the blocks are restored.

| what would end that | why not |
|---|---|
| Peaks in the snapshot | [A validator without them could attest to none](../root-of-history.md#how-a-validator-gets-the-peaks). |
| No vote until the peaks have come | History must never hold up a payment. |
| A change with an empty root, by a committee that lacks the history | Each change is promised to have the whole root, and a slow fill would look the same as a loss. |

**The tests** are `a_committee_that_all_begins_from_a_snapshot_…` and both seeds. `leavers_that_stop_before_…` expects the failure.
