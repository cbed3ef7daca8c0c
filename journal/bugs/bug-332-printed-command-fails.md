# 332. The printed `submit` did not finish the payment

**How it showed.** (a) After a kill between saving the receipt and removing the pending file, it gave 3 for ever. (b) With a receipt's name that began with a dash, it gave 2. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** (a) The receipt was never read. (b) The path passed for an option.

**The fix.** (a) If the pending file and a receipt that verifies both hold this very transfer, `submit` syncs the receipt, removes the pending file and gives 0. With no pending file it still gives 3, as the guide says. (b) Every printed command puts `./` before such a path.

**The test.** `submit_finishes_a_run_that_died_just_after_saving_its_receipt` and `the_printed_command_works_for_a_receipt_whose_name_begins_with_a_dash` fail without it.

**The cost.** Two runs of one transfer that overlap in that moment can both give 0.

**A bug that this fix caused.** A devnet quoted its options as paths too, and so printed `run ./--config …` to start a dead validator again. It now quotes only their values. `a_devnet_prints_the_command_that_starts_a_dead_validator_again` fails without that.

**The fix of (a) is undone.** A model that tested the fix, and wrote none of it, got several zeros from overlapping runs for 10 of 60 payments, and a script that acts on each acts twice. A lock on the pending file was weighed and not tried: a slow run can make that file again after the receipt is reported, and one that cannot be removed gives 0 for ever. Status 3 beside a receipt is the lesser harm, and is what the guide says. `only_the_run_that_saves_a_receipt_gives_status_0` fails with that fix, and the test of (a) is now expected to fail.

**What can be had of (a).** Exactly one status 0 cannot: whatever a run does last, it can die before it exits. `submit` now checks the receipt, removes the pending file, says that the money has moved, and gives 3. `submit_tidies_up_after_a_run_that_died_…` shows that. The expected failure stays, though it asks for the opposite of `only_the_run_…` from the same files.
