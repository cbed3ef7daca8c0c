# Why two thresholds of size remain

Votes go through collectors among over 96 validators. Fan-outs count as long among over 128: they are then paced, and congestion is judged without the relays' echoes or a late block. So a committee of 97 to 128 runs a third mix of rules. We wanted one threshold, and kept both.

**Raising the first to 128** was not tried. It is twice `vote_collectors`, a documented setting of 0.1.0. In a mixed committee of that size, the old validators would send their votes to collectors that do not collect.

**Lowering the second to 96** is each validator's own affair, so it is compatible. We forecast it on `2355d717`, with only that constant changed: 112 validators on five continents, two workers, a relay cap of 120, and the seeds 4401 to 4403.

| forecast | figure | at 128 | at 96 |
|---|---|---|---|
| 12,000/s for 8 s | p99, ms | 809, 816, 755 | 809, 817, 755 |
| 2,000/s for 12 s, and a fifth crashes | p99, ms | 864, 914, 876 | 862, 908, 873 |
| 47% is cut off for 6 s | finality after the heal, ms | 434, 459, 365 | 490, 460, 373 |
| 16,000/s for 3 s on links of 16 Mbit/s, between 3 s of 500/s and 8 s of 100/s | honest slots skipped, % | 0, 11.9, 0 | **9.8, 20.8, 15.9** |
| the same | slowest outcome, ms | 883, 1,911, 910 | 1,704, 1,772, **2,156** |
| the same | p99, s | 15.9, none, 13.3 | 11.1, 14.0, 12.5 |
| the same | unanswered after 10 s more | 0, 5,633, 0 | 0, 0, 0 |

It costs nothing until the network is overloaded. Then the backlog drains sooner, but honest leaders lose more slots in every seed, and one slot breaks the promise of two seconds. Probably that is the price of the two early signs of congestion that a large committee does without, though we did not separate them.
The constant is also the length of a paced run, so 1,200 validators would have had to be measured again. Three unit tests fail at 96.
