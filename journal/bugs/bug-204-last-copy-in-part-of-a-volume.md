# 204. Nobody served the last copy of a block if a leap had cut its volume

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** A validator was stopped in the middle of a volume, and came back by a snapshot after the others had lost their shares. A block in its log was `unavailable` everywhere, also there.

**Cause.** Whole blocks were served only as stripes, by a holder of all the volume and of a share.

**The fix.** With its word, a validator names the blocks that it has of such a volume. Once a roll call shows too few shares, a block and its proof are taken singly, from our own disk or any peer's, and checked by the certificates.
That answers for blocks, slots and transfers. A transfer is never ruled out while a block that could hold it is missing. If all blocks are somewhere, the shares are made again.

**Tests.** `the_last_copies_of_part_of_a_volume_answer_for_blocks_slots_and_transfers_at_every_validator`, `a_volume_whose_blocks_lie_at_different_validators_gives_all_their_shares_back` and `forged_blocks_and_proofs_of_part_of_a_volume_are_not_believed`.

**What it cost.** One message and two kinds of parcel, which 0.2.0 ignores.

**What is left.** Part of a volume cannot be coded, so its blocks stay with their holders alone. A proof that is sent singly has at most 512 headers.

**Found later,** by a model that tested this fix and wrote none of it. A search waited for one damaged block, and never reached the later ones. It now goes on, and still never says absent. Test: `a_damaged_block_in_the_last_whole_copy_…`.
