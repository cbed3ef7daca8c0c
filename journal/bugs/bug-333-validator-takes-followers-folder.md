# 333. A validator took over a follower's data folder

**How it showed.** It voted there, dropped the follower's old blocks, and left a folder that the follower refused. It was found by a model that checked a record of clients' requests against the promises, and wrote none of the code.

**The cause.** A follower's label names nobody, which also means that the folder is free.

**The fix.** A follower leaves an empty file, `follower`. A validator refuses a folder that is not yet its own and has that, or `statements/`, before anything changes. A mark in the label would have needed a new format.

**The test.** `a_validator_refuses_a_followers_folder_and_leaves_it_as_it_is` fails without it.

**The cost.** A follower's folder cannot seed a validator. One of release 0.2.0 whose index is removed has no mark until its follower starts again.

**A bug that this fix caused.** A model that tested the fix, and wrote none of it, had 0.2.0 take over a follower's folder, upgraded it, and removed both labels. The validator then refused its own folder. A validator that has its folder now renames both marks to `*.unused`. `a_folder_that_was_once_a_followers_stays_its_validators_without_its_labels` fails without that. If the labels are lost before the first start of this release, nothing tells the folder from a follower's, and the operator must remove `statements/`.

**That case stays open,** and `a_folder_that_was_once_a_followers_is_its_validators_though_…` is expected to fail. To take any folder without labels would end it, but a validator could then take a follower's that had lost them. The refusal loses nothing: without its labels the validator starts as from an empty disk anyway.
