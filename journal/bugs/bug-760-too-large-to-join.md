# 760. An empty disk could not join a chain of 200 million accounts

**Found** by arithmetic, when [the flat ledger](../snapshots-that-follow-changes.md#200-million-accounts) was built. 0.3.0 has the same limits.

**How it showed.** A snapshot that took over two intervals to fetch was dropped by its peers, and the joiner began the next from nothing. It then fetched every block since the genesis. Had the snapshot come, the joiner would have held its pages beside two ledgers, which is 33 GB.

**The cause.** Every time limit was counted in intervals, and none in the snapshot's size. And restoring was a function from all pages to a new ledger.

**The fix.** Peers lend a large snapshot for as long as its size takes, and pages go into the joiner's own ledger. [The journal](../joining-a-nation.md) has the options.

**The tests** are `peers_keep_a_large_snapshot_until_it_has_been_fetched` in the simulator, and `a_ledger_that_leaps_goes_on_…`.
