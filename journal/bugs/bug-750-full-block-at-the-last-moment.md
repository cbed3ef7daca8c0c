# 750. A full block at the last moment took over two seconds

**Found** by a model that tried [the commit vote](../commit-vote.md), in the run that was to be its control.

**The fault.** A Byzantine leader gives its block to a fifth of the stake, and keeps the rest waiting until they vote to skip. They must then fetch it for their fallback votes.
They began only once SafeToNotar held. With a fifth dead and the liars silent, that takes the skip vote of the farthest honest validator. So the longest step of the longest slot began a way across the world too late.

**The fix.** A validator that has voted to skip a slot fetches any block there that a fifth has voted for. No rule of voting changes. Liars cannot name such a block by themselves, and the same blocks were mostly fetched a moment later before.

| 40 validators at 40,000 a second for 8.5 s, with 19% on `last-moment` and a fifth dead: a forecast on seed 1 | the slowest certificate |
|---|---|
| before | 2,033 ms |
| after | 1,822 ms |

That is one seed. The fetch still takes about 700 ms of it, and grows with the block.

**The test** is `a_block_with_a_fifth_of_the_votes_is_wanted_as_soon_as_we_have_voted_to_skip_it`.
