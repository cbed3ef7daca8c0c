# 31. A long stretch without finality shut followers out

**Found** on `136a673` by an independent attacker of the clients and the API; and by an independent reader of our own notes and failing seeds.

**How it showed.** After 47 minutes in which blocks were certified but not final, the first of them being full, no follower and no Rust client got past that block. Each blamed its honest sources.
And after ten such minutes, 1,500 connections that asked for a proof and read nothing took 818 MB of a server's memory.

**The cause.** The block's only proof lists the rest of the stretch, and a frame has a limit. Only whole blocks counted against the room for unsent answers.

**The fix.** Both routes for blocks take `descendants=N`, which leaves a gap in a longer proof. Followers and the Rust client ask for 16. At a gap, [`Stretches`](../../crates/client/src/stretches.rs) checks the certificates, and fetches
the headers backwards from there in pages, so a liar can make it hold only true ones. It keeps them, and the later blocks of the stretch come without. No limit was raised.
In the server every answer of over 64 KiB [needs room](../../crates/server/src/http/room.rs): proofs, slots, receipts, statements, evidence, and the lines of a stream of transfers.

**The tests.** Three in the follower's [`stretches.rs`](../../crates/follower/tests/following/stretches.rs). Two fail with the pages and the count taken out; the third forges a header in each page. The sources are stand-ins: no real chain was held for so long.

**Now.** A follower and a client get past a full block through 7,000 descendants, and an empty one through 120,000, which are 13 hours. Unread proofs get `busy` once they fill the room.
The 1,500 connections take 305 MB where they took 818, and at most 387 MB in the next 20 s. With short proofs they take 26 MB.

**The cost.** The API has a new parameter, so these followers and Rust clients cannot get blocks from older nodes. While strangers fill the room, evidence and receipts through over 140 descendants are `busy` too.

## Receipts, statements, and stretches of any length

**How it showed.** A receipt still carried its whole proof as JSON, so a reader of statements stopped for good at a deposit with 9,000 descendants, and no client took a receipt with 37,000.
All pages had to come within one request's time, and one `busy` lost them. And a follower that had lost a block's rows asked for its slot's proof to learn the height, so deep in a stretch it never mended that block.

**The fix.** Submits, look-ups and statements take `descendants` too, and both clients ask for 128. At a gap they fetch the whole proof of that height, from that node first and then from all, so an honest node ends any walk on which a liar leads them.
A gap ends a statement's page, or one page could make a client hold a stretch 500 times. In Rust a request has time for as long as pages come from its node, and a page that is `busy` is asked for again.
A server keeps the last long proof that it has read, so one that takes longer to read than an asker waits is there at the next try.
A follower learns how far the chain has come from the last descendant alone. To mend a block it takes a source's word for the height, since the block itself shows whether that is true.

**The tests.** `a_statement_lists_a_deposit_however_long_its_proof`, and the store's `a_long_stretch_without_finality_is_read_only_once`. The follower's `receipts_outcomes_and_statements_come_with_a_gap_that_the_client_fills`, `a_proof_may_take_longer_than_any_one_request`,
`another_ends_the_walk_on_which_a_liar_leads_a_client` and `also_deep_in_a_long_stretch`. In TypeScript, [`stretches.test.ts`](../../clients/typescript/test/stretches.test.ts) gets every kind of answer through 45,000 descendants.

**The cost.** Neither client can talk to older nodes. While no honest node answers, a liar can keep a client reading true headers, up to the whole chain; in TypeScript `timeoutMs` ends that.
The kept proof takes 35 MB for each day of its stretch. A stretch still costs time: for each of its blocks, a follower or a client hashes all the later headers. A follower gives the proofs of blocks that it has dropped only if they come within one request's time; its sources give them always.

**Attacked.** By reading, no false answer passes: whatever the pages give is checked whole, and against what was asked. Three things broke.

- A liar could name height 0, whose proof no honest node gives. The client then read the chain from it, though an honest node answered. Both clients and the follower now refuse that: `a_liar_cannot_lead_a_client_to_the_genesis`, and its like in TypeScript.
- In Rust anyone's pages gave every request more time, and a walk that failed was begun again. So with a liar, a silent node and an honest one, a question was still open after 90 s, where a request had 3 s.
  Now only a node's own pages count: `the_pages_of_one_liar_buy_another_no_time`.
- A stream of transfers broke off at a proof of 12,000 descendants. It now takes `descendants` too, and that case passes. `so_do_the_proofs_in_a_stream_of_transfers` is a shorter form of it.

The server's kept proof was only read. The time that a follower takes over a stretch still grows with the square of its length.

## The first fix, attacked

No false proof gets through, for every caller checks the whole of what `Stretches` gives it. Two things broke, and both were new.

- A liar chooses the height that the Rust client has it prove, at each `sign` and all along a stream of blocks. By naming ever lower ones, proven through one late block, it had the client keep 3,001, 6,001 and 9,001 headers
  after three calls, and so in the end the whole chain, hashed anew each time. A height is now proven by the last descendant alone. The test is `a_height_is_proven_without_its_stretch`.
  Strangers choose heights too, of the blocks that a follower has dropped. So a kept stretch grows to at most twice what one request fetched: `ever_lower_questions_do_not_add_up_to_the_whole_chain`.
- With no room for a long proof, a stream of transfers ended as if every line had been answered. Such a line now gets `busy`. The test is the end of `long_proofs_are_served_in_pages_and_take_bounded_memory`.

Pages from the coded archive were only read: they pass through the same code in the server, and the same checks.
