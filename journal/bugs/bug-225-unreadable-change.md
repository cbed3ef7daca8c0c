# 225. A change that a build could not decode was taken for a forgery

**Who found it.** The model that wrote the hand-over, by reading its code.

**How it showed.** Only in a test, for no later protocol exists. A validator that had slept through such a change banned each peer that sent its proof, and never said to upgrade.
The same mistake was in three more places. A running validator banned a peer that offered such a proposal. A change that could be decoded, but that only later rules allow, was a forgery too. And clients refused the whole page of changes, and blamed the port.

**The cause.** A proof is the change and then its block, with no length between them, so the block could not be found.

**The fix.** The validator looks for the place where a header begins that has the hash of all before it. If that block is final, it halts and says to upgrade. A proposal that it cannot read is ignored.
Clients and the follower get JSON, from which they cannot work out the hash of an unknown change. They take the changes before it, and report that the node has one which needs an upgrade, unless it lies. They go on asking other nodes. A validator logs what its sources fail with.

**The tests.** `a_final_change_of_an_unknown_kind_is_no_forgery` was expected to fail, and passes. Two more are beside it, and `a_change_of_an_unknown_kind_says_to_upgrade_…` is there for Rust, which the program, the follower and Python use, and for TypeScript.

**From its sources.** A model that checked the promises, and wrote none of the code, gave a validator a readable change to protocol 3 through its `sources`. It went on waiting in silence. It now halts there too, but only for the change after the last that it knows. `a_later_protocol_from_a_source_stops_a_validator_…` tests that.

**The cost.** A peer that offers junk as a proposal is no longer banned. It could already do so unpunished by naming a later protocol. A later protocol must keep a change's first two fields, and the form of the block's proof.

**Another way.** A length before the change would be plainer, but 0.2.0 could not read that.
