# 275. `restore --heights` exited with 0 though it had left blocks out

**Found** on `3bd97c64` by a model that tested the operator's tools, and wrote none of them.

**How it showed.** It restored 64 of 80 blocks, with status 0.

**Cause.** Its loop ended at the first volume that was not complete, and it failed only if no block at all had come.

**The fix.** It fails unless it has passed the last height that was named, and says from which height on blocks are left.

**Tests.** `restore_fails_if_it_has_left_out_any_of_the_heights_that_were_named`.

**What it cost.** A range that reaches past the chain's end now gives status 1, after all that could come has come.

**Found later,** by a model that tested this fix and wrote none of it. `restore` left a volume at its first failure. It now takes four in a row, and with `--heights` tries every block. Test: `restore_goes_on_past_a_block_that_its_source_lacks`.

**The fix broke `--heights 1-TIP`,** which the promise check's scenario `restore` found. It gave status 1 for the latest blocks, whose volume had not ended. We had taken "not archived" for "left out", and had not played that scenario.
Those blocks are now brought too, and take the place of a damaged copy in the log. Only a block that does not come fails the run. Test: `restore_takes_the_heights_of_a_volume_that_has_not_ended`.
That in turn gave status 0 for a block above the tip of a validator that was cut off, as a model that tested it found. The block had only been handed over. The run now fails unless the validator's log reaches the last height.
