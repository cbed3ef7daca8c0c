# 120. Cut-off validators had clients sign transfers that had expired

*Replaced* by [clients that never go back](../clients-never-go-back.md).

**How it showed.** An independent tester of the clients cut two of seven validators off from their peers, but not from a client, which listed those two and a healthy one that was 30 ms away.
After 75 s every transfer of either client ended in a true `expired`, and at a till after 10 s. With the two dead, all were paid. Nobody lied, and no money was lost.

**The cause.** A client signs by the best height of a majority. The two were a majority, and the quicker. They said that they were not healthy, and neither client looked.

**The fix.** The height of a node that is not healthy is taken, but does not end the wait. A majority of healthy ones ends it at once. If half have answered and only some of those are healthy, the rest get three slots more.
If none is healthy, the client waits for all the others, or at a till for six slots, as it does when those are dead. A liar gains nothing by saying that it is not healthy.

**The tests.** `so_do_those_of_a_majority_that_says_that_it_is_cut_off` failed before, and so did `nor do those that say that they are cut off, even at a till` in TypeScript. In the tester's run every transfer is now paid.

**The cost.** Only while a listed node is silent. If another is then not healthy, signing can take three slots more.

**Attacked.** An independent tester found that a till waited out a silent node while no other was healthy, even on a chain that moved. That is [bug 122](bug-122-till-waits.md).

## What stays open

**Some cut-off majorities still win.** The rule is only as prompt as [`healthy`](../../docs/reference/metrics.md#health). Among over 96 validators, one that is cut off is healthy for 2.2 s after its last block, also if that was an old one from another that is cut off.
Its status is then like that of one at the tip, so only to wait for every listed node would help, and any silent one would slow each payment. And a till gives a healthy node only six slots, as it does against a liar.
Either way the transfer may end in a true `expired`. `a_majority_that_is_cut_off_loses_though_…` and `or_though_the_healthy_one_is_slower_…` are expected to fail.

**Away from a till, a silent node is waited out while none is healthy,** as in a stall: 9.6 s, or 15 s in TypeScript. The client cannot tell that node from a healthy one that is slow.
A bound like the till's would end the wait, and bring this bug back for whoever has a slow line to the healthy node. We chose the delay. `away_from_a_till_the_unhealthy_give_a_height_…` is expected to fail.
