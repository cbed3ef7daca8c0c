# 378. A node with an empty disk gave blocks, and refused their epochs

**Found** by a model that checked a record of clients' requests against the promises, and wrote none of the code. In a stall after a change, no client of such a node could check the blocks that it gave.

**Cause.** The fix of bug 294 let blocks through before a node has caught up. `/v1/epochs` stayed shut, for the node must not say that there are no more changes after it has once given more.

**The fix.** It gives those that it has, with `more`, and says `catching_up` beyond them.
To give the page without `more` would have been simpler, but `tidewater epochs` would then have called an old epoch the latest.

**Test.** `with_an_empty_disk_it_gives_the_epochs_of_its_blocks_and_never_says_that_they_are_all`.

**The clients** kept those epochs, but their call failed at the end of the list. Rust and TypeScript now pass over that `catching_up` if they have the epoch that they came for, and their trusted hash. `tidewater epochs` then saves what the node has, names no present epoch, and says that later ones may be missing.
`a_client_learns_an_epoch_from_a_node_with_an_empty_disk` and its twin in `learning.test.ts` failed before. The finder's script passes, as does its control.

**Why retired keys gain nothing.** A liar could end its list with `more: false` all along, and a second call never asked for the rest. Each change is checked as before, and a rival still fails the call.
But such a node now counts as having answered a survey of epochs. Asking what that could cut short led to [bug 397](bug-397-stale-node-ends-the-survey.md), which is fixed with it.

**The cost.** None.
