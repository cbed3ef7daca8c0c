# 378. A node with an empty disk gave blocks, and refused their epochs

**Found** by a model that checked a record of clients' requests against the promises, and wrote none of the code. In a stall after a change, no client of such a node could check the blocks that it gave.

**Cause.** The fix of bug 294 let blocks through before a node has caught up. `/v1/epochs` stayed shut, for the node must not say that there are no more changes after it has once given more.

**The fix.** It gives those that it has, with `more`, and says `catching_up` beyond them. The Rust client, and so Python's and the program, go on once they have the epoch that they need.
To give the page without `more` would have been simpler, but `tidewater epochs` would then have called an old epoch the latest.

**Test.** `with_an_empty_disk_it_gives_the_epochs_of_its_blocks_and_never_says_that_they_are_all`.

**What stays.** `tidewater epochs` and the TypeScript client need the end of the list, and so another node. The finder's script uses that command, and still fails.
