# 221, seed 3002060. One liar held up the archive's hand-over for good

**Who found it.** The simulator. It was listed with the seeds of [221](bug-221-snapshots-only-in-memory.md), and has another cause.

**How it showed.** No newcomer got its share of one volume, or could answer from it, and the leavers were never released.

**The cause.** A catalogue that lacks some certificate is taken only if a fifth of the stake says that its own is no better. That was counted in the latest committee of which a fifth named the digest.
There the honest holders had 15%, and a liar made it 23%. It then said that its own copy was better. The founders, of whom 83% vouched for the catalogue, were not counted.

**The fix.** If a committee neither vouches for a copy nor shows a better one, the committee before it decides, under the same guard against retired keys as for the digest.

**The test.** `a_liar_who_completes_a_fifth_of_the_new_committee_…` fails without it.

**The cost.** Until 60% of a new committee holds a volume, leaked keys of the one before could make a newcomer keep a catalogue with fewer certificates. Before, that ended at 20%.

**On a moving chain.** The leap over a block that does not come needed the chain to stand. So a validator that the chain did not need stayed behind a lost block until it lacked more than it had, as a model that tested this found.
That condition is gone. The 11 s that the block gets after the snapshot has come are enough, and `a_long_fault_of_the_network_makes_nobody_give_up_its_blocks` still passes. A snapshot is now also dropped if the ledger moved while it was being unpacked.
`a_sleeper_leaps_over_a_lost_block_while_the_chain_moves_without_it` fails without the fix. The cost is that one which gets pages but no block for 55 s leaps, and must rebuild its shares.
