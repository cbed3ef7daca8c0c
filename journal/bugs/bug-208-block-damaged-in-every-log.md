# 208. The chain halted for good over a block that a follower had

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** One bit of a recent block flipped in each of five logs. All stayed below it, and `restore` exited with 1, with or without `--heights`.

**Cause.** `restore` knew only complete volumes below the validator's tip.

**The fix.** It first asks which final blocks damage has cut off, and hands those to the validator as the archive would. Each is checked against its certificates, and waits until the one before is executed. The peers then fetch them as usual.

**Tests.** `a_block_that_is_damaged_in_every_log_is_restored_from_a_follower_and_the_chain_goes_on`, on real processes.

**What it cost.** One request more on the operator's socket, so `restore` needs a validator of its own version.

**With no follower** the chain still stayed halted, though each byte was sound in some log. A validator whose block has been damaged for 2 s now fetches up to eight peers' copies as they lie. It replaces each of its own transfers whose signature fails, blending the two versions if both fail, and checks the whole against the header.
A majority of bytes was not chosen, for it needs three copies, and keys are cheap. A liar can spoil a try with another signed transfer, so each try draws its peers afresh, by stake. It costs one more kind of parcel, which 0.2.0 ignores.
A block whose same bytes are damaged everywhere, or whose header is, still takes a follower. Tests: `a_block_that_is_damaged_in_another_place_in_each_log_is_pieced_together` and `two_copies_that_are_damaged_in_different_places_…`.

**Found later,** by a model that tested this fix and wrote none of it. `restore` brought only what a log remembered as final, so never the last block. It now feeds any validator that has not caught up. Test: `the_last_final_block_is_restored_…`.

**That hid a dead source,** as another such model found. A source's failure ends that feeding, and was thrown away, so the operator was told to wait for a validator that could not catch up. The failure is now named. Test: `restore_names_a_dead_source_…`.
