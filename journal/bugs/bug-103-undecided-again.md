# 103. A final slot became undecided

The last certificates are now kept in memory too, which mends what stays open here.

**How it showed.** An independent tester of the core made reads of a validator's log fail for 2 s. `/v1/slots/2` went from `final` to `undecided`, and back. One flipped bit in the last block's certificates did the same for the length of a stall.

**The cause.** Certificates that could not be read counted as none, and a block with no proof as no block.

**The fix.** A slot at or below a block that has been announced is `unavailable` if it cannot be proven. The other readers of proofs did so already.

**The test.** `a_final_slot_whose_certificates_cannot_be_read_is_not_undecided` failed before.

**The cost.** None.

**Attacked.** Another tester tried it on real processes, and it held.

## What stays open

Nothing fetches damaged certificates again, for the next final block proves the one before. So in a stall the last block is `unavailable` at that validator until the chain moves. No fix was tried.
`the_last_block_of_a_stall_is_given_though_its_certificates_have_rotted` is expected to fail.
