# 660. An old snapshot kept every later change in memory

**Found** by a model that tested [the flat ledger](../flat-ledger-attacked.md), and wrote none of it. It was never released.

**How it showed.** It was found by reading, and no validator was run until its memory ran out. The ledger keeps for a snapshot all that is overwritten after it, and the limit of 512 MB did not hold in two cases:

- A validator catches up by blocks, which it does for up to a day's worth. It makes no snapshots meanwhile, and kept its last two.
- Its hashing is so slow that the others have certified the next snapshot before it is done. It then kept its last for ever, at about 1 MB a second under full load.

**The cause.** The limit applied only if the validator's own latest snapshot was still waiting for its certificate. That stood for "the one on the shelf is old", and is only one of three ways to get there.

**The fix.** A snapshot's age is read from its height. The limit applies to any but the last that was due, and also while the ledger is behind.

**The tests** are `an_old_snapshot_is_freed_…`, one for each way. The limit had no test before.
