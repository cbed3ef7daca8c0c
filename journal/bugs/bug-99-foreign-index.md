# 99. The index of another chain hid deposits

**How it showed.** An independent tester of the clients reset a chain, and left a follower's `statements/` in place, as happens if that is a volume of its own. `tidewater statement` then listed nothing for an account that had been paid, and said that this was all.

**The cause.** The index named no chain, so the old chain's heights counted as indexed.

**The fix.** The key that says that a block is indexed now has the start of the chain's id. Keys that another chain has left only make a statement read a block for nothing.

**The test.** `the_index_of_another_chain_holds_none_of_our_blocks` fails without it.

**The cost.** A follower of an earlier build indexes its chain again, once, as after [bug 73](bug-73-twin-address.md).

**Attacked.** Another tester tried it on real processes, and it held.
