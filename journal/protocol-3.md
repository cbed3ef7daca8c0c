# The frame of protocol 3

**The problem.** Two mends needed a change to what is valid: a root of history in each change of committee, and the cap on accounts. Release 0.3.0 could not take one cheaply. Its clients refuse any later protocol, `enact` knew how to tell only who had left 0.1.0, and tests of `protocol` lay in seven files.

## One `Rules` for each epoch

`Epoch::rules` has the protocol, the block limit, the slot's time and the start of time, and `rules.rs` asks by name what a version changes. A validator works out its `Timing` from an epoch's rules as that begins, and hands it to the two parts that outlive an epoch.
Reading for that showed that the forwarder's courier kept the block limit of the epoch in which it started, so a raised limit reached its cap on transfers in flight only at a restart. It now takes each epoch's. That has no test of its own, and was not measured.

**Not done.** No proposal sets the slot's time yet, so nothing tests two different `Timing`s in one run. Before one does:

- `Rules::slots_in` and `time_of` turn time into slots and back, but most spans are still constants in slots or blocks. Stating them in seconds changes every chain whose slots are not 400 ms, among them the tests on real processes, which have 100 ms. Those that stand for a time are `NEAR_TIP_SLOTS`, `VALIDITY_BLOCKS`, `DEFAULT_RETAINED_BLOCKS`, `POLL_SLOTS`, `GRACE_BLOCKS`, `PART_GRACE_BLOCKS`, `URGENT_BLOCKS`, and the three waits of 25 slots in `Timing`. `KEPT_SLOTS` also bounds memory.
- The replay window is the genesis's, and the snapshots' interval, the volumes and the delay of a change follow from it. Proofs of expiry rest on it, so to change it raises the version of proofs.
- `Chain::slot_time` is the latest known epoch's. That suits a poll, and not a sum over blocks on both sides of a boundary.
- A block's body has one form, so `Rules` chooses no codec for it. A question with one answer would have been a stub.

## A version of proofs

| option | why not |
|---|---|
| A reader accepts any protocol | A later one may give a receipt another meaning, and the reader would call it valid |
| The protocol's high byte is the version of proofs | It needs no new bytes, but protocol 3 would be followed by 4 or by 256, and parameters still could not be skipped |
| `proofs` stays as it is until a proposal sets it | To forget it would leave old readers misreading |
| **A protocol is its own version of proofs, unless it names an older one** | Chosen. To forget it only shuts readers out, as before, and no byte of protocols 1 to 3 changes |

A change is hashed as Borsh, which cannot skip a choice that it does not know, and a reader rebuilds those bytes from JSON. A length on each parameter would have changed old bytes. Any unknown key of the JSON as a parameter would have turned a mistyped `fee` into one. So a later parameter is an `extension`, of two strings. That cost `Parameter` its `Copy`.

A reader of a later protocol does not judge the rules of money, which that may relax. It still judges the committee, the approvals, the currency and the block limit, for it relies on them.

A `Chain` is a reader's by default, since programs that follow the documents open one and say no more. No `Ledger` can be made without `require_known_protocols`, so whatever executes blocks halts, and validators and followers call it before they read any epoch. `Proposal::preview` refuses too, so nobody approves what its build cannot judge.

## Who is ready

Each protocol brings a link version, and `enact` requires 80% of the stake to have that link, as it did for protocol 2. A new field in pings would have needed a new link version anyway. A key that joins with the new protocol or under it counts without a link, for it has none before it is admitted. Should it run an older release, it cannot start until it is upgraded.

`propose` used to add the latest protocol to any change. An upgrade shuts out every client of 0.3.0, so the removal of a dead member must not carry it. It now takes `--protocol`, or no other change at all. Protocol 1 knows no epochs, and still moves to 2 unasked.

## The evidence

`later_protocols` in the vectors has 19 cases, which Rust, TypeScript and the checker pass. `tools/compatibility/check_new_protocol.py` upgrades a chain of 0.3.0 under load. The simulator's seeds from 3,000,000,000 have the plans of the seeds from 0, on protocol 3 or with an upgrade to it, so no pinned seed has shifted.
