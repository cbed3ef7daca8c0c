# 1116. `restore` said "needs no block" before the shares had been checked

**Fixed. Found** in 0.4.0 by a model that tested the operator's tools, and wrote none of them.

**How it showed.** Cells were damaged under a sound label. Soon after a start, `restore` ended with 0 and restored nothing, and the block stayed lost.

**Cause.** The validator said that it knew all that it lacked once it had read the labels. It finds damaged cells only in the check that follows.

**Fix.** It says so only after that check. `restore` waits five seconds for it, and otherwise ends with the refusal that it had already. It also goes through the volumes a second time, for damage may have been found behind it.

**Cost.** During the check, which takes hours on an old chain, `restore` brings what is known to be lacking and then ends with an error. `--heights` is not affected.

**Test.** `a_validator_does_not_say_that_it_wants_no_block_before_it_has_read_its_cells`, in [`losses.rs`](../../crates/archive/tests/archive/losses.rs).
