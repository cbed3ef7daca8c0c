# 38. One that had leapt lacked old answers

**Found** on `136a673` by an independent reader of our own notes and failing seeds.

**How it showed.** Over 10 s after the heal, a validator that had leapt said `unavailable` of what was final. In seed 61423713 on `136a673` it was a proof through 460 volumes. In seed 94013658 it was an old transfer, while only a quarter of the stake
had been there to make shares.

**Cause.** A question was given up after 8 s, and its work thrown away, so one that took longer could never end. Proofs through one stretch each fetched it for themselves. And blocks could be had from those who hold them whole,
but an index could not, for it exists only in cells.

**The fix.**

- A question that runs out of time is [put aside](../../crates/archive/src/seats.rs) for a minute, and goes on when it is asked again. If it was getting nearer the answer is `busy`, for no peer is to blame.
- The headers of volumes without certificates are kept for all proofs that pass through them.
- When the cells of an index fail, and a fifth of the stake says that it holds the blocks whole, those are [searched one by one](../../crates/archive/src/question.rs). To send the index whole lost: the manifest has no hash to check it by,
  and a peer would have to hash a whole volume for each request.

**Tests.** The archive's tests `questions`, which all fail without it. `a_long_proof_ends_when_it_is_asked_for_again_and_serves_the_next` and `a_search_of_whole_blocks_goes_on_from_where_it_has_got_and_misses_nothing` ask until they have the answer, and check it.
The second also found that a validator with over 60% of the stake never turned to whole blocks, for too few pieces could fail. It now does so once nobody is left to ask.

**The first reproductions now.** Seed 94013658 fails on `585631d` and passes with the fix. Seed 61423713 passes on both, so only the tests show that half.

**What it cost.** Up to 128 MiB while long proofs are asked for. A search without the index fetches up to five volumes, from two peers each: with full blocks that takes minutes, and shares the archive's budget with remaking.
It has been run only with blocks of a third of that size, in simulated time.

**Attacked.** When two clients asked the same long question, one began afresh each time, and its work was put aside over the other's. Eight tries did not end a search that takes three. They now share the work (`a_long_search_ends_though_another_asks_the_same`).
A block that was coming whole, but slowly, was called `unavailable`, and is now `busy` (`a_block_that_is_slow_to_come_whole_is_not_unavailable`). Searches also [stopped remaking](bug-35-old-receipt-flood.md#attacked).
The two first tests passed on `busy`, and now ask until they have the answer, and check it. That no search can say "absent" too early was only read.
So was this: any chunk of a whole stripe counts as its coming, so a liar can have a block called `busy` that would be `unavailable`. Neither says anything of the chain.
