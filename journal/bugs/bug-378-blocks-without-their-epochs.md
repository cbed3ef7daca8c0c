# 378. A node with an empty disk gave blocks, and refused their epochs

**Found** by a model that checked a record of clients' requests against the promises, and wrote none of the code. In a stall after a change, no client of such a node could check the blocks that it gave.

**Cause.** The fix of bug 294 let blocks through before a node has caught up. `/v1/epochs` stayed shut, for the node must not say that there are no more changes after it has once given more.

**The fix.** It gives those that it has, with `more`, and says `catching_up` beyond them.
To give the page without `more` would have been simpler, but `tidewater epochs` would then have called an old epoch the latest.

**Test.** `with_an_empty_disk_it_gives_the_epochs_of_its_blocks_and_never_says_that_they_are_all`.

**What stays.** The clients keep those epochs, but their call fails at the end of the list: `a_client_learns_an_epoch_from_a_node_with_an_empty_disk` is expected to fail. To pass over `catching_up` in `fetch_unless`, once the epoch is known, mended that in Rust, but was not landed. `tidewater epochs` needs the end of the list, and so another node. The finder's script uses that command, and still fails.
