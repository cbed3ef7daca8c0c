# Handing the archive over

The archive knew only the genesis committee. Once [the committee could change](the-boundary.md), every leaver would have taken its shares with it, and a turnover would have lost every dropped block.
Seed 3,000,254 showed a second face of that: newcomers lacked blocks that only retired founders held. [The design](../docs/design/archive.md#a-change-of-committee) has the rule that we built.

## Choices

Only the chosen options were built. The others' figures are arithmetic, for 1,200 equal validators and a year of full blocks, which is 318 TB with its index.

| question | option | verdict |
|---|---|---|
| who keeps what | code each volume again for each committee | The space stays the same, but a root is known only to those who code the whole volume. A fifth of the committee would read 76 PB |
| | hand on single pieces, by a table | An admission would move 0.7 TB. It needs another hash of each cell, so what 0.1.0 archived would still need one of the other two ways |
| | **whole shares, by the overlap of stretches** | Chosen, as the design's review had it. No format changes and nothing is stored, but an admission moves 795 TB, one share to each member, and doubles the space |
| files | one for each share | Every one would repeat the catalogue, and a large member may keep hundreds |
| | **one for each volume, with a longer label** | Chosen. A file from before any change keeps its bytes, and a test pins them by a hash that we took from 0.1.0's own code |
| copying | a whole share at once, as donors' gifts go | Among four validators a share is 165 MB |
| | **cell by cell** | Chosen. Each proves itself against the root, and the holder's server needed one new kind of request |
| release | a certificate in the chain | It would be of one day, and cost a format |
| | **a poll, stored nowhere** | Chosen. A fifth that has seen 80% whole also counts, so a leaver that slept is released though fewer are whole by then |
| retired keys | believed until the release | A validator with an empty disk cannot know that the release has happened, and leaked keys could vouch for a false index |
| | **believed only after 60% of each later committee has answered and lacks the volume** | Chosen. It needs no memory |

## What a change moves

[The benchmarks](../BENCHMARKS.md#what-does-a-change-of-committee-cost) have the sums. The review expected half the members to copy a share for one admission. It is all of them, because every stretch shrinks and so reaches a little into its neighbour's share.
Replacing a tenth of 1,200 equal members moves 791 TB too, because members are laid out by number and newcomers go to the end. Only new keys are cheap. So this suits a few changes a year with full blocks, and operators should put many into one proposal.
The space does not double again at later changes: a committee never keeps more shares of a volume than the two committees have members together.

We checked the sums with 1,200 real archivists on disks in memory, in simulated time (`among_1200_an_admission_…`, run by hand). One admission made the shares of four full blocks grow from 42.9 MB by 41.0 MB, and the hand-over ended in 19.9 s.
They sent 61 MB of cells and catalogues for that, and 45 MB of polls and requests. Merkle paths explain about 4 of the extra 20 MB, and we did not find the rest. Our first bound for this test was a guess that it missed, and the present one was set after that run.

## What went wrong

- **One liar could stop the chain for good.** After a restart of all at a boundary, Votor's last final slot is the one in which the boundary block stands, 10¹⁰. So a welcome that called slot 156 final counted as proven, and a ledger at slot 32 never caught up with it.
  The mangling liar found it in its 800th seed (3,001,804). Until an epoch has a final block, a validator has now caught up exactly when it has executed the boundary block.
- Posting a proposal again put off its announcement, so a chain of one that was sent rivals four times a second never changed. The work on the commands had found and mended that in the same hour.
- A released leaver that had begun a copy wrote a file with no share, and panicked. The seeds with money found it (7,000,425), after 2,500 of ours had not.
- A planted bug, cells that are copied unchecked, got past its test twice. That showed that nothing was being copied there: leavers tried for eight seconds to copy volumes that they held whole, and their heirs gave up and remade everything.
- Found by reading: a holder that let one cell through every seven seconds kept its heir from ever remaking the share.
- Found by reading: a volume of blocks near 100,000 transfers had 260 stripes, numbered in one byte. Its index now has larger stripes. No volume of 0.1.0 is that full.
- We guessed that the first leader would have to check forwarded signatures before the activation. It need not: its first block stays open for as long as after a skipped window, and the forecast's p99 hardly moves. We left that as it is.
- The oracle's new checks raised five false alarms. A fence says nothing of the next epoch's slots, and one that is carried over is not awaited. Twins share an id but not a disk. Near a boundary the log keeps an earlier fence than the one that is waited for. And one who has executed a boundary block that only its own votes can commit has caught up, though its ledger is lower.

## Where each schedule is tested

The design listed eighteen traps, and its review eleven schedules. `boundary` is [the simulator's file](../testing/sim/src/attacks/boundary.rs), `epochs` is [the chain's](../crates/chain/tests/chain/epochs.rs),
`machine` is [the validator's](../crates/validator/src/machine/tests.rs), and `handover` is [the archive's](../crates/archive/tests/archive/handover.rs). Names are shortened.

| schedule | test |
|---|---|
| R1. New votes are counted by the old stakes | `epochs`: `each_proof_is_judged_…` |
| R2. Pieces in epoch 110 | `machine`: `a_later_epoch_builds_on_…` |
| R3. Retired keys prove a block of today | `epochs`: `each_proof_is_judged_…`, `a_snapshot_is_attested_…` |
| R4. A lost disk passes an old epoch's fence | `votor/tests/model/boundary.rs`; `boundary`: `one_that_loses_its_disk_…` |
| R5. Late newcomers are needed | `boundary`: `newcomers_who_start_after_…` |
| R6. All restart after an end by a suffix block | `boundary`: `a_boundary_that_only_a_suffix_…`; `machine`: `a_liar_who_calls_an_unused_slot_…` |
| R7. Suffix blocks get the honest banned, or a change is lost | `boundary`: `an_activation_delay_with_no_final_…`, `a_power_cut_of_all_…` |
| R8. Liars choose their turns | `epochs`: `new_keys_move_no_turn_…` |
| R9, R10. A silent fifth blocks changes, or its stake stays vacant | `epochs`: `only_a_final_and_approved_…`; the program's `removing_a_silent_21_percent_…` |
| R11. Leavers are never released, or their index is reused | `handover`: `nobody_is_released_until_…`, `forged_and_withheld_…`; `epochs`: `once_every_id_has_been_used_…` |
| 1. A certified boundary block loses | `boundary`: `a_certified_boundary_block_that_loses_…` |
| 2. Only suffix blocks end the epoch, or the proof's holders die | as R6; `boundary`: `nobody_crosses_on_its_own_…`, `a_power_cut_of_all_…`, `lies_about_epochs_…` |
| 3. A suffix block is offered as a block | `epochs`: `each_proof_is_judged_…` |
| 4. Two announcements, or nothing final in the delay | `boundary`: `of_two_changes_…`, `an_activation_delay_…` |
| 5. Walks and differences across the jump | `chain/tests/chain/timeline.rs`; `machine`: `a_later_epoch_builds_on_…`; `boundary`: `members_who_stay_are_healthy_…` |
| 6. Kills, power cuts and old disks at each write | `boundary`: `a_power_cut_of_all_…`, `a_backup_or_an_empty_disk_…`; the store's `a_restart_after_any_record_…`; the program's `committee/faults.rs` |
| 7. Dead first leaders, each slot of a window, nobody in common | `boundary`: `an_epoch_begins_though_…`, `a_boundary_is_quick_in_each_…`, `a_committee_that_shares_nobody_…` |
| 8. A change is proven by its own committee, or by another block | `epochs`: `only_a_final_and_approved_…`; the validator's `halting.rs` |
| 9, 13. A sleeper meets unknown epochs | `boundary`: `a_member_that_sleeps_…` |
| 10. A bit for a free index | `epochs`: `each_proof_is_judged_…` |
| 11. A snapshot within the delay, or at the boundary | `boundary`: `one_that_slept_through_the_announcement_…`, `a_chain_that_waits_at_a_boundary_…` |
| 12. The old epoch's votes and jobs come back late | `validator/src/epoch/tests.rs`; `boundary`: `jobs_and_syncs_that_outlast_…` |
| 14. The boundary block is wanted late | `boundary`: `the_boundary_block_is_fetched_…`, `pieces_of_the_boundary_block_…`, `newcomers_are_fed_by_…` |
| 15. Two changes to one member, or a boundary one block off | `epochs`: `a_bad_proposal_…`, `only_a_final_and_approved_…` |
| 16. A replayed proposal, a key that returns, evidence across a change | `epochs`: `a_bad_proposal_…`, `evidence_convicts_only_…` |
| 17. A copied key, and a full table | `epochs`: `a_bad_proposal_…`, `once_every_id_has_been_used_…` |
| 18. Old blocks after every founder has gone | `handover`: `two_fifths_of_the_third_committee_…`, `a_file_from_before_any_change_…`; `boundary`: `the_third_committee_…`; the program's `every_old_block_and_receipt_…` |

Owner keys, removal by evidence, vacant stake and signing ahead of an activation were cut, so those parts of the traps no longer apply.

## Seeds

**50,000 were wanted, and about 7,000 ran.** A seed takes 1.5 s of a core, and no function takes over a tenth of that, so we found no way to make them cheap. Each run was of a tree from just before a rebase, and not of a commit.

| seeds | code | failed |
|---|---|---|
| 1,000 from 3,000,000 | about 3903b794, with the narrower oracle and liars | none |
| 1,500 from 3,001,000 | between that and 34d7a7b0 | the liar's stall, and five false alarms. A first 400 of them had shown the proposal that was posted again |
| about 1,100 from 3,002,500 | the same | the panic, which ended the run; one false alarm; a sleeper whom the simulator gave no sources |
| about 3,000 from 3,003,600, by their processor time, for the run was stopped | about 34d7a7b0 | one false alarm |
| 440 from 3,010,000 | with all the mends of this page | none |

Each seed that failed was replayed after its mend, and passed. The fourteen planted bugs in the archive that are new or were rewritten each failed a test. The three in the validator have not been tried.

## What is left

- Eight seconds without a catalogue or a window of cells make an heir remake the rest of that epoch too, which fetches 400 times as much among 1,200. Copying goes on beside it and overtakes it, but the remaking is not called off.
- A validator that sleeps through a change which its build cannot even decode takes the proof for a forgery, and waits without the message to upgrade.
- Nothing warns those who approve a proposal that an earlier hand-over is unfinished. Its leavers are then held until the later one ends.
- Each change makes every validator read all its labels three times, at 800 a second: 25 minutes each time for a year of history. That and the copying rate have not been measured on real disks.

## Details of the design as built

Once a change is final, members copy their new shares from the former holders, or remake them for as long as no copy comes. Only those who have done so count towards dropping.

Leavers' keys may leak. If only a former committee vouches for a volume, [hashes must tie its headers](../docs/design/epochs.md#retired-committees), and nobody copies it or believes its index: members check its blocks and code it again, until a fifth can vouch for it.
