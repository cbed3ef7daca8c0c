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
