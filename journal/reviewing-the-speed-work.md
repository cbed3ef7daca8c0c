# Reviewing the speed work

Several gains of 0.2.0 skip work that a right answer used to rest on. This is a model review, by a model that wrote none of them. [The signature arithmetic](proving-the-field-code.md#the-review-of-floats-and-known-keys) has its own page.

## What was wrong

The first two were shown by tests that failed before the mend. Both need a change of committee, which no user can start yet.

| fault | mend |
|---|---|
| Retired keys could prove a transfer of today. They could no longer certify a child of a recent block, but could put the transfer into a made-up block of their own epoch, with any date. | `Chain::check_inclusion` refuses a transfer whose `expires` only a later epoch could hold. |
| The Rust client remembered a certificate without its committee. One that had passed by the latest committee, for a slot of an unknown epoch, still passed once that epoch was known. | The committee's id is part of what is remembered. |
| The model of restarts never let a validator pass its fence, in any of its eight committees. So nobody in it lost a disk twice, or answered a hello after a return. | A validator may return at any certificate from its last vote on, which covers every fence that lies beyond its votes. The model asserts that one does. The rule holds, in the same number of states, and the weaker rules still fail. |

For the first we could have required every receipt's height to lie in its transfer's replay window. That is simpler to state, but it changes the format's rules for every chain and client, and gains only after a change.
The mend protects one who knows the transfer that it awaits. A payer who holds retired keys can still choose an old `expires`, so a payee must look at the height.

## What held

These verdicts are from reading.

| shortcut | why it holds |
|---|---|
| A certificate's keys, summed from the side with fewer | The signers are first checked to be members. Each committee has its own sum of all, and the library refuses a sum that is the identity. |
| Preloaded vote keys | A point must be on the curve and compress to the member's key, and only one does. |
| The remembered genesis | The chain's id covers every proof of possession. A record counts only for its id, owner and inode, and the other checks always run. |
| TypeScript's caches | Each belongs to one `Chain`, and holds whole certificates as they were read. A sum of keys is kept only once it is complete. A `checkedId` must really have passed, for no later check looks at a key's subgroup. |
| The leader's single execution | Only a block that was ready from its start uses its trial, and its parent cannot change. One that goes stale drops the trial together with its slices. |
| No table of repeats | The ledger refuses a copy, even within one batch. The verifier remembers a hash of all of a transfer's bytes. |
| Pieces that are only counted | They reach nothing but the gauge of loss. One peer can hide loss from that, as it could before with genuine pieces, but now with short datagrams. |
| Transfers as they lie in memory | The compiler refuses padding and big-endian targets, and the fields are in the order of their encoding. |
| Receipts from a section | The row must lead to the header's root, and the section to the row. The header fixes both lengths. |
| Epochs | Votes and attestations are signed for the committee's id. A descendant needs a later slot and the next height. Only the proofs of a change and of an end take a suffix block. |

A trusted hash covers the changes in an epochs file, and not their blocks' certificates. A file that is read on trust may thus hold a proof that others would refuse.
