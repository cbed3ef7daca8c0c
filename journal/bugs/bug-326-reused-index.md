# 326. A new key was taken for its index's former holder

**How it showed.** Once all 2,048 indexes were used, a newcomer (a) was refused its own empty folder, (b) could not `init` on the former holder's machine, and (c) was listed with that one's votes and missed slots. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** The folder's label, the anchor's name and the table of attendance all go by the index.

**The fix.** (a) A folder with an empty log is judged only once the sources have given the key its index. To do so for every folder would let a new key take its forerunner's log. (c) A record is cleared when its index passes to a new key, and counts no earlier slot.

**The test.** `a_folder_with_no_log_does_not_keep_a_new_key_from_asking_its_sources` and `a_new_key_does_not_inherit_what_was_seen_under_its_index` fail without it.

**The cost.** None.

**The anchor,** (b). A new name would need a migration, for a key with two anchors could vote twice. So the name stays, and [the tally](bug-218-a-key-votes-twice.md) beside it says which key wrote it. `init` takes over an anchor whose tally is another key's.
`a_new_key_can_init_on_the_machine_of_its_indexes_former_holder` was the expected failure. An anchor that 0.2.0 wrote names no key, and must be deleted: `a_new_key_can_init_where_…` is expected to fail.

**Still open.** By reading, such a key's folder that has a log, and has lost both files of epochs, is still refused too. A new `data_dir` gets past that.
