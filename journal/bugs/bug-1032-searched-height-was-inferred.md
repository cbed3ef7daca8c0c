# A restored payout paid every line twice, after the slot was made shorter

**Who found it.** A model that used 0.4.0 as an exchange, a shop and an issuer would, and wrote none of it. Another showed the false `unpaid`.

**How it showed.** The slot had gone from 400 ms to 100. One line was paid by hand and counted, and the journal was backed up. The next run paid 40 lines. The backup, on a machine with no memory of the epochs, paid them again with status 0. With no funds left, it called them proven `unpaid`.

**Cause.** The journal worked out how far the chain was searched: the highest `expires` of any row, less a replay window. That took in a payment by hand, and the genesis's window, so 344 blocks that nobody had read counted as searched. [Bug 810](bug-810-a-nonce-passed-for-a-height.md) was the same inference, and we had mended only its case.

**Fix.** A height that lets blocks be skipped is recorded, and never inferred.

| was inferred | is |
|---|---|
| From any row's `expires` | Each step that signs records the height that its run has searched, and the run asserts that this covers every earlier period |
| From the height in a step of 0.3.0 or 0.4.0, which may build on that guess | Ignored. A new step's height has a byte before it |
| That a row which expired is unpaid in all earlier periods | An expiry spares only its own period |
| That a signed row may be sent again | Only once its earlier periods are recorded as searched |
| That a marked transfer lies in the period it was signed for | The mark counts with any last height, for 0.4.0 could sign ahead |
| The replay window and the patience, by the genesis | Both are read after the nodes were asked |

The finder's fix, to use a paid row's receipt, would have left the journals that hold a wrong height already. We also weighed distrusting only those that have counted a payment by hand. That keeps the format, but such a journal could never save its progress again.

**Cost.** An older journal is searched once more from its id's beginning. Release 0.4.0 calls a new step damaged, and sends nothing.

**Test.** `a_counted_payment_by_hand_spares_no_search_after_the_slot_was_made_shorter` and `only_a_height_that_was_recorded_counts_as_searched`. `payout/mishaps.rs` plays seeded orders of kills, lost and restored journals, payments by hand, and changes of the slot and the funds.
