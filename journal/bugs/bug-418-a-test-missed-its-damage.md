# 418. A test of damaged logs no longer met its damage, and raced the repair

**Who found it.** `./test`, in which `the_chain_goes_on_after_one_block_was_damaged_in_every_log` failed once: the damaged block was `unavailable`.

**How it showed.** Among 24 to 40 copies on four cores it failed in 4 runs of about 170. Where we asked again, the block came 250 ms later.

**The cause.** Since a start can go on from the saved snapshot, it no longer read the damaged block. The damage was found later, and its repair raced the test's one request. So the test had also stopped playing its case, a start that is cut off from its chain. We first guessed that only some runs had a usable snapshot, but all had.

**The fix.** The test deletes the snapshot, and requires all that it did. It then passed 60 runs of 60. The product is unchanged: a read that finds damage says `unavailable`, and has the block mended.

**The cost.** None.
