# Preparing for epochs

The committee is to change while the chain runs. Each epoch will have its own Votor and its own range of 10¹⁰ slot numbers, and will end with a *boundary block*.
This step prepares for that, and changes nothing that a validator sends or stores.

## The problem

A search of the code, and a model review of the design, found these assumptions:

- About 70 places took the committee of the last final slot, or of slot 0. At a boundary the last final block is the old committee's, and the votes are the new one's.
- One `u16` was both a peer and a bit in a certificate, and `Signers` served for any set of peers. A bit will be given to new keys once its holder has left.
- Slots were subtracted and walked over. After a jump, the first block could hold no transfer, every validator would think itself far behind, and some loops would take 10¹⁰ steps.
- A piece carries 40 bits of its slot, which run out just before epoch 110.
- A proof linked its headers by hash alone, so an early epoch's keys could certify a "child" of a late block.

## Options, and what we chose

The options that we did not choose were reasoned through, and not built.

| question | option | verdict |
|---|---|---|
| where the committee is | a field of `Context` | Our first plan, and one search and replace. But the old epoch counts late votes while the new one votes, so one field is always wrong for one of them |
| | looked up by slot at each use | Right for signatures, which now all name a slot. Pings, budgets and queues have none |
| | **given to each component** | Chosen. It showed that there are two: the one whose votes Votor counts, and the one by which `peers` weighs who is heard |
| a peer and its bit | a new type for peers | `ValidatorId` is on 1,162 lines, and nearly all of them mean a peer |
| | **a new type for bits** | Chosen. Only a `Committee` converts `ValidatorIndex`, and the compiler found each place. The numbers are equal today |
| distances | take the earlier slot for the boundary | It needs no state, but one who is far behind the boundary would seem up to date, and a leader would use too old a numbering |
| | use heights | A certificate has none, and it would change behaviour wherever slots are skipped |
| | **a `Timeline` of where epochs ended** | Chosen. It is empty today. A slot of an epoch that it does not know stays far away |
| Votor's first parent | use the timeline inside Votor | It would touch every rule of the paper |
| | **the boundary block stands in the slot before the first** | Chosen. Votor translates that one id on the way in and out, and its slots stay consecutive |
| a piece's slot | send eight bytes | It changes the wire, and the datagram is full |
| | **the reader takes the nearest slot with those 40 bits** | Chosen. The decoder does not know our slot, so from epoch 110 on the voting thread hashes each piece a second time. That cost is not measured |

Each descendant in a proof must now have a later slot and the next height, in Rust, in TypeScript and in the checker.

## What was checked

**Nothing changed.** Before and after, `tidewater-lab sim --digest` agreed on each of 400 seeds: 0..300, and the first 20, 10, 40 and 30 from 800000, 900000, 1000000 and 2000000.
A forecast of 150 validators, with 15% crashed and 10% lying, gave the same files byte for byte.

The first comparison failed, and we suspected the change. But the old program disagreed with itself, on 5 seeds of 168: a follower sent transfers again in the order of a
randomly seeded hash map. For the 400, both builds had an ordered map there. Run the baseline twice before you compare anything with it.

**A later epoch works.** Five whole validators start from a boundary block in epochs 1 and 110, pay a transfer in the first slot, and never stop serving. In epoch 1 they also get past a dead first leader.
The committee is the same, and the test puts the new `Epoch` in place. A search after the edit found one subtraction that we had missed, by which a leader gave up its window as lagging. It has a test now.
Most other distances have no test of their own across a jump.

## What the boundary still needs

| component | needs |
|---|---|
| `Chain` | To be extended while it is shared: a committee and a boundary for each epoch, and an error for an unknown one. Signatures bound to a committee id. Heights checked against their epoch |
| `Committee` | Free indices, member numbers, and the leaders' draw by member. `index_of`, `ids_of`, `stake` and `keys` must not take an index's present holder for its former one. Names, addresses and link keys still come from the genesis |
| `machine` | To build an `Epoch` at the activation, at a start and after a leap; it always builds the first. To keep the old one for late votes, and route messages, checks and synced votes by slot. A Votor refuses slots before its own, but not after |
| `consensus` | Reconfiguration and suffix blocks. No vote or timeout before the end is proven. `Votor::finalized` gives the boundary block's stand-in slot, which must not reach a hello or the status as final |
| `witnesses` | Seals of suffix blocks. The log's last led slot and the fence, for each epoch |
| `leader` | To hand its queue to the next epoch's, and to take transfers before the activation |
| `forwarder`, `flow`, collectors | `Window::plus` and `coming_leaders` never turn into the next epoch |
| `blocks` | Relays and allowances for each epoch. Only one range of slots is live, so the old epoch's pieces are dropped once the new one is ready |
| `lifecycle`, `barrier` | A fence, a log and a round that say which epoch they cover, and new hellos once the end is known. They subtract slots as within one epoch |
| `peers`, `repair`, `replies`, links | Their tables are sized once. They need both committees, and to forget an index that is freed. The node's pace, its `total_stake` gauge and its check for a second copy go by the genesis |
| evidence | Its `voter` is still a `ValidatorId`, and it is kept by that. It must go by member |
| `archive`, `snapshot`, `store` | Every volume is coded for the genesis committee. A snapshot and a data folder must carry the epochs |
| clients, API, dashboard | The epochs file. `/v1/validators` lists the genesis, and the dashboard would draw unused slots as skipped |
| checker | Its own code still walks over slots, in `checks/timing.rs`, and counts them, in `checks/outcomes.rs` |
| simulator, lab | Stakes and liars for each epoch. The timeline leaves out suffix blocks' slots, which the two seconds must count |
