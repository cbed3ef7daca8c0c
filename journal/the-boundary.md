# The boundary

[Preparing for epochs](preparing-for-epochs.md) left a chain that counted stake by epoch, and had only one. This step adds the formats of a change, and has validators carry one out.
[The design](../docs/design/epochs.md) has the rules. No user could start a change until [a later step](changing-the-committee.md).

## Choices

The options that we did not choose were reasoned through, and not built.

| question | option | verdict |
|---|---|---|
| a chain that grows while shared | a lock around the list | Every signature check would take it, and `committee(slot)` could not lend a reference |
| | **an append-only vector** | Chosen (`boxcar`). The timeline has a lock, behind an atomic that spares it within the open epoch |
| a peer and its bit | ids that are never reused, and dense bits | Simpler for clients, but tables by id would grow without bound |
| | **the id is the index** | Chosen. Committees have gaps, and an index is reused only once all 2,048 have been |
| how voters get a change | in the reconfiguration block's slices | The design's way. But fetchers and sleepers need it by hash anyway, so that is two mechanisms |
| | **by hash, with the proposal gossiped first** | Chosen. One download serves proposals, changes and proofs. It also lets an operator post to one validator, where each of 1,200 leads only twice an hour |
| suffix blocks | a leader that knows when to make them | It often does not know its parent yet |
| | **any slices on a boundary block make one** | Chosen. The leader is unchanged |
| the activation delay | four replay windows, then round up | A snapshot's height would not say whether the reconfiguration block lies below it, when only a suffix block proves the change |
| | **round both up to the snapshots' interval** | Chosen. It is the same at the default window |
| epochs in a snapshot | all their proofs | They grow, and differ between validators |
| | **the latest change's hash** | Chosen. One who lacks it fetches the proofs, and then the snapshot again |
| epochs on disk | records in the log | The log drops its start, and checkpoints would have to carry them |
| | **a file, replaced whole, twice** | Chosen. It costs four syncs on the log's thread, three times for each change |
| an answer's epoch | a new field in hellos | It changes the wire for 0.1.0 |
| | **a welcome's `voted` is at least the slot before its epoch** | Chosen. A barrier in a new epoch thereby also waits for its first final block |

## What went wrong

- The first 30 seeds failed 25 times for one cause. Newcomers attest to snapshots before they are members, and the tally blamed them, and at times itself, for forgery.
- One seed in 400 found that the boundary block still counted as final in one place. With a long stretch that only a suffix block had settled, every leader took itself for lagging, and voted to skip its own windows. The chain skipped 2,900 slots in 17 s.
- A chain that waited at a boundary for its newcomers, and restarted, had lost the one snapshot that they could join from (seed 3,000,580). A validator that starts on a boundary block now takes that snapshot again.
- Validators whose logs were unconfirmed passed a fence just beyond the boundary block. That replaced their logs' fence, so no operator could confirm them for the next epoch, and it never began (seeds 3,000,588 and 3,000,599). One that has a log now leaves such a fence alone. Only those seeds test this.
- The oracle took a boundary block's own certificate for granted. It may have none, if a suffix block in its window was notarized in its place.
- Found by reading: the signing state has one `led` for all epochs. A new leader that wrote back the value from its start could, after a kill, have led an old window twice.
- Found by reading: liars could be the first to offer a proof, and then send it slowly. They now choose one source of three at most.

## What was checked

- **The schedules** are tests in `attacks/boundary.rs`: a committee that shares nobody, late newcomers, an end by a suffix block with a restart of all, an activation delay with nothing final, a power cut of all at
  five moments, a lost disk, and a sleeper. Which fences cover the next epoch is in `votor/tests/model/boundary.rs`, with one window of skipping ahead.
- **A calm boundary,** simulated among five validators up to 100 ms apart, with a transfer every 50 ms: in four seeds the slowest took 527 to 759 ms until some validator had it final. The boundary ended its window in all four.
- **Seeds.** Of 3,000,000 to 3,000,400, 63 drew a block limit whose reports the oracle cannot compare, and which is no longer drawn. The first 300 then passed but one. A run from 3,000,400 was stopped at about 3,000,600, with the three failures above, which now pass.
  **Seed 3,000,254 still fails:** needed newcomers lack blocks that only retired founders hold, and a restart of all has lost every snapshot. Only the archive can give those blocks. That is hundreds of seeds, where 50,000 are wanted.
- **Planted bugs.** Six weaker rules in the validator were each switched on in one build, and each failed a test. The three in `chain` and `snapshot` were applied together, and the test meant for each failed. None has been through `tools/planted/run`.
- Seeds 0 to 200, which have no change, pass. Their digests were not compared with those from before, and no cost was measured. That comparison is owed: `committing_a_long_stretch_costs_no_honest_leader_its_window` failed in one seed just after the boundary landed, passed in a build of about the commit before, and passes with the new congestion control. We found no cause.

The older model in `fence.rs` never let a validator pass its fence, for it worked the fence out anew in each state. [A review](reviewing-the-speed-work.md) confirmed and mended that. The first draft of ours copied that, and so found nothing wrong with the weaker rule.

## What is still needed

Nothing of the list that stood here. [The commands and the node](changing-the-committee.md), [the readers](readers-across-epochs.md), and [the archive, the validator's rest and the checks](handing-over.md) followed,
and each of those pages says what it left. Seed 3,000,254 now passes.

## Details of the design as built

## In a validator

- **An [intent](../docs/guide/intents.md)** is [told to every member](../crates/validator/src/boundary/intents.rs) unsigned, 20 a second. A validator signs only once it hears what `enact` would require, and sends that to one member a window, who sums. Readiness for a protocol is an intent too.
- **A proposal** [spreads by gossip](../crates/validator/src/boundary/mod.rs). A reconfiguration block holds only the change's hash, and a validator logs the change before it votes.
- **A boundary block that only a suffix block has made final** is committed with the next epoch's first final block, so no receipt holds a suffix block.
- **A validator that is behind** is sent the later changes. A snapshot names the latest, so nobody syncs past one unawares. Nor does [a start](../docs/design/storage.md#faults) take a block whose change it lacks.

One that syncs past a boundary goes by [a lower bound](bugs/bug-205-sleeper-loses-its-log.md) on that slot, and [so does one with an unconfirmed log](bugs/bug-207-fence-beyond-the-boundary.md).
A fence beyond it is [**lasting**](bugs/bug-223-reboot-near-a-change.md) if its answers show that the earlier self stopped a window before the boundary block had votes. The validator then votes from the new epoch's first slot, whatever its disk is.
