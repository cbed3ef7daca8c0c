# Catching up without costing a slot

**The problem.** A fifth that came back did more harm than its leaving. Each of them asked for 20 MB at once, and each peer would serve 32 MB/s, four times what it relays. The machines' queues overflowed, and leaders lost their slots.

**Who holds back?** An asker that paced itself would be as slow alone as in a crowd, and a liar would not do it. So the peer does, for old blocks only: a block that a vote waits for keeps the whole budget.

Forecasts of [`forecast-shared-return`](../scenarios/forecast-shared-return.toml), seed 77, one run each. Other parts of the validator changed between the rows too.

| | p99 ms | honest leaders skipped | repair served | caught up in, median / most |
|---|---|---|---|---|
| 25def5c | 14,030 | 6 | 4.3 GB | 2.4 / 3.2 s |
| an eighth of the budget, doubling while no queue shows; first 28 s | 4,309 | 2 | 3.8 GB | 4.7 / 9.4 s |
| a sixteenth (7367ab1) | 8,576 | 3 | 5.7 GB | 19.5 / 25.8 s |
| and the slices that come meanwhile are kept | 2,856 | 1 | 2.4 GB | 13.9 / 27.1 s |
| 521329c | 1,757 | none | 2.4 GB | 13.4 / 26.1 s |
| the same, fresh seed 4101 | 1,554 | none | 2.4 GB | 14.9 / 21.0 s |
| with the controller's last change: seed 77, and fresh seed 4122 | 1,720; **2,027** | none | 2.4 GB | 15.5 / 28.5 s |

**A wrong guess.** A smaller budget alone made it worse. A sixteenth gives each of them just the pace of the chain, so they fell further behind, dropped the slices that they had, and fetched those blocks as well. Now they fetch only the gap.

**What it costs.** They vote again much later. The gap is closed in about eight seconds. The rest goes on checking the signatures of the slices that they kept, on two workers, while more arrive. Those blocks are final by then, so their hashes
would do. That was not tried. And a fifth that is over 64 slots behind a full chain, on machines with nothing to spare, gains on it only as some of them finish.

**The margin is thin.** With a fifth of the seats away and a few percent lost, some slots need the witnesses' slow rule, which leaves a far leader some 50 ms. The skip in the fourth row followed such a slot, and its own cause was not found.
