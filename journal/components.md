# Components that own their state

**The problem.** `Validator` had 50 fields and 166 methods in 15 files, nine of which formed one call cycle. Distribution and flow control could
not be replaced without reading all of it.

**What we did.** Each activity became a component with private fields, in an order in which each reads only those before it. The cycles were broken in three ways:

- What a component tells a later one is a return value or a polled output, which `machine.rs` routes.
- What an earlier one needs of a later one is passed in as a small value: consensus gets `Arriving`, not the blocks.
- Two facts had been in the wrong place. When our own block closed moved to the blocks, and the windows that we forfeit to consensus.

**Options.** Returning every command as an output would have been purer than lending each component the list of commands, and would have doubled the routing
for no reader's gain. `Context` therefore holds the commands, the time and chance, and no state of the protocol. The ledger could have been shared between executing and committing.
It has one owner instead, the blocks.

**The proof.** `tidewater-lab sim --digest` hashes every command of every validator. Seeds 0..1500 and 1000000..1000500 gave `cb9315fbeeba0e32` and `5d17d8d773d7dfa3` before
and after the move, on 0d556bf. The order of *notes* within one event is left out, for routing moves a few and nothing acts on them. The move was one step, not several:
the call cycle left no smaller one that compiled.

The twins were merged afterwards, since that changes behaviour: the bans (e54a6ec), the fair queues (dba568d), and the notions of a stall, which went with the throttle (879f8d4).
