# 264. Retired keys forged blocks and receipts

**How it showed.** `verify --kind block` accepted a retired committee's block with a transfer of today. By another model's reading, a receipt with an old `expires` passed everywhere, and a client believed retired keys if its honest node was 1.2 s late. A model that tested the clients, and wrote none of them, found the first.

**The cause.** `ProvenBlock::check` lacked the rule that receipts had. Beyond that, a certificate was taken as enough, though retired keys can make any for their own epoch.

**The fix.** There are three parts.

- `Chain::check_could_hold` applies to receipts and whole blocks alike.
- A block that the latest known committee has not certified is put to the client's other nodes. More must have it than can prove another at its height. That covers receipts, expiries, blocks, slots, statements and watches.
- Without a majority, a client waits nine slots for news of a change, where it waited three. Signing no longer counts as such a survey unless a majority answered.

**The test.** `a_whole_block_of_retired_keys_holds_no_transfer_that_their_receipt_could_not` and `retired_keys_forge_no_receipt_or_expiry_of_their_own_time_…` failed before, the second in TypeScript too. `a_node_that_is_slower_than_the_clients_patience_…` was written after the fix.

**The cost.** Each block of an earlier committee takes a request to every other node, and so does each block while a change of committee is pending. If half the nodes are silent, a client's first proof takes 3.6 s more, and so does one in each half of an activation delay. With two nodes that contradict each other there is no answer.

**What remains.** An offline check still passes a forged receipt of a retired epoch. So does a client that hears no honest node in time. `retired_keys_cannot_forge_a_receipt_of_their_own_time_for_an_offline_reader` is expected to fail.
Two histories can share the genesis and every epoch's hash, and differ in one block. A reader that has only those must treat both receipts alike. These were reasoned through, and not built:

| option | why not |
|---|---|
| Refuse a retired committee's receipts by default | A receipt is promised to stay valid for ever |
| Tie the block by hash to the present committee's | That takes every header since, 216,000 for each day |
| Have each change commit to a Merkle root of its epoch's blocks | It needs a new protocol, and a saved receipt would lack its path |
| Fail unless a majority of the nodes has the block | A client whose other nodes have left could read nothing old |

## The fix, tested again

A second model that wrote none of the clients broke it in four ways. The tests below failed before. Those of Rust are in `following/epochs/cross_checks.rs` and `liars/freshness.rs`, and TypeScript's twins are in `learning.test.ts`.

**One second of `busy` let a forgery pass,** as a receipt or an expiry. A node that failed abstained at once, so the forger won by one to none. Now it is asked again until the nine slots are over, and one that was `busy` and never voted counts against the block. The survey of epochs also waits for a `busy` node.
The tests are `a_node_that_fails_for_a_moment_…`, `nodes_that_stay_busy_…` and `a_node_that_is_busy_for_a_moment_…`. The cost: a liar among two nodes can withhold old blocks by saying `busy`.
We did not count `catching_up` against the block, for one cut-off node of two would then stop every payment while a change is pending. Nor does the survey wait for a refused connection, which would cost every run 3.6 s beside a dead node. `retired_keys_forge_no_receipt_for_a_client_whose_honest_nodes_are_down` is expected to fail.

**One slow moment switched the check off for 36 s.** The client left silent nodes out, to spare its streams. Now a single receipt or expiry always waits. A stream, a statement or a batch keeps its own list of nodes that are down, asks them in the background, and waits again once one answers.
The test is `a_node_that_was_silent_once_…`. The cost: with half the nodes down, each old receipt takes 3.6 s more, and so does each new one while a change of committee is pending.

**A follower stored a forged block, and could never start again.** It had its own copy of `complete`, without the check. Both now use `CrossCheck`. A source that is known to be below the block is not asked, or two followers would wait for each other.
The test is `a_follower_stores_no_block_of_retired_keys_…`. The cost: one small request to each other source for each block of an earlier committee.

**A silent node of two made a paid transfer undecided,** with a timeout under 3.6 s. The survey of epochs held the receipt, whatever time the call had. Now it runs by itself, and the receipt of a transfer that the call has sent waits half the timeout at most. In Rust it begins when signing is slow, so the waits overlap.
The test is `a_silent_node_does_not_keep_a_receipt_back_…`. The cost: a timeout under 7.2 s gives slow nodes less time to show a change. Expiries and look-ups still wait in full.

## One busy node of two

A third model showed what the vote of a `busy` node costs with no liar. While one node of two stays `busy`, old receipts fail, a new follower stays at height 0, and a new transfer ends undecided once a change is announced. Release 0.2.0 has no such vote.
A forger beside a busy honest node looks the same, so the vote stays. But when only busy nodes stand in the way, hashes now settle a past change. The source gives every header from the block up to the latest committee's first. An id is kept for every 256, so a follower walks down once, and the vote is repeated meanwhile.
`one_busy_node_of_two_…_of_an_earlier_committee` was an expected failure. `a_forger_beside_a_busy_node_…` and a twin in TypeScript came with the fix. The cost: beside a busy node, a receipt from a day before a change takes 216,000 headers.

**A failed attempt.** For a change that is only announced, we excused busy nodes while too few slots had passed since the announcement's date, and no node had said that the new epoch had begun. A model that wrote none of it broke that: retired keys gave the true announcement a later date, `tidewater epochs` saved it, and a later run took a forged receipt beside busy honest nodes. We took it out.

**A second failed attempt** used no date. Each status gave a notice: the blocks that were left, which the reader counted down on its own clocks. Busy nodes counted as down while the announcement came from no file, and the other nodes' notices still ran. That of the block's own node did not count, for a forger could as well have hidden the change. On real processes it gave receipts beside a busy node.
A model that wrote none of it had a leaver announce the change honestly, and its key forge a receipt after the boundary, which a running client took.

**A third** counted the least notice that any node had ever given, and passed its tests. But a notice is true only if its node was current. One that lagged, and is busy since, leaves a forger the rest of its notice, where the vote refuses. We took both out.

To have a busy node answer the question all the same would gain nothing. A recent header passes no gate, so that `busy` comes from a proxy's limit or a stuck disk.
So receipts still wait for the boundary, and `one_busy_node_of_two_…_while_a_change_is_announced` is expected to fail.

## Ended in 0.4.0

The vote is gone. A reader that knows of the retirement believes such a block only [with a tie by hashes](../readers-and-retired-keys.md), whichever nodes are down, and so does an offline check. The tests are now in `following/epochs/retired_keys.rs`. One that has never heard of the retirement remains a limit.
