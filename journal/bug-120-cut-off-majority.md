# 120. Cut-off validators had clients sign transfers that had expired

**How it showed.** An independent tester of the clients cut two of seven validators off from their peers, but not from a client, which listed those two and a healthy one that was 30 ms away.
After 75 s every transfer of either client ended in a true `expired`, and at a till after 10 s. With the two dead, all were paid. Nobody lied, and no money was lost.

**The cause.** A client signs by the best height of a majority. The two were a majority, and the quicker. They said that they were not healthy, and neither client looked.

**The fix.** The height of a node that is not healthy is taken, but does not end the wait. A majority of healthy ones ends it at once. If half have answered and only some of those are healthy, the rest get three slots more.
If none is healthy, the client waits for all the others, as it does when those are dead. A liar gains nothing by saying that it is not healthy.

**The tests.** `so_do_those_of_a_majority_that_says_that_it_is_cut_off` failed before, and so did `nor do those that say that they are cut off, even at a till` in TypeScript. In the tester's run every transfer is now paid.

**The cost.** Only while a listed node is silent. If another is then not healthy, signing can take three slots more. In a stall none is healthy, so it takes until the silent one is given up, at a till too: 9.6 s, or 15 s in TypeScript.

The rule is only as prompt as [`healthy`](../docs/node.md#health). Among over 96 validators, one that is cut off is healthy for 2.2 s after its last block, also if that was an old one from another that is cut off.
