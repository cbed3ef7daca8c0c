# Skipping dead leaders ahead of time

**The problem.** With timeouts alone, a dead leader's window costs a timeout and a round of votes: about 700 ms. With a
fifth of the stake dead that is one window in five, and one in 25 begins a run of two or more.

**Options.** Both are in the code: `tuning.skip_ahead = false` leaves timeouts alone. They were run alternately on
207aaa5: 16 validators, five continents, 5,000/s for 36 s, 20% killed after 12 s, on 32 quiet AMD cores shared with one
other small run.

| seed | | p99 | p99 from 10 s after | block interval | slowest irrevocable outcome |
|---|---|---|---|---|---|
| 1 | timeouts | 2,214 ms | 1,717 | 431 | **2,239** |
| 1 | ahead | 1,065 | 841 | 409 | 1,113 |
| 2 | timeouts | 2,346 | 2,372 | 464 | **2,290** |
| 2 | ahead | 824 | 821 | 402 | 582 |
| 3 | timeouts | 1,113 | 1,184 | 426 | 1,048 |
| 3 | ahead | 815 | 835 | 401 | 577 |

Timeouts alone broke the two-second promise in two runs of three, and the checker said so. Skipping ahead stays on. The
floor with a fifth silent is a p99 of 822 ms, so once the crash is noticed a dead leader does cost nothing. In seed 1
p99 is higher, as it would be if the leader of the moment were among the killed; we did not confirm that.

**What it costs.** Every restart sat out nine windows and not three ([restarts](restarts.md)); with [shorter windows](window-length.md) it is eleven. And a wrong verdict of
"absent" skips an honest leader. So a validator must have heard 60% of the stake for the whole 800 ms, and it skips only as
far as the next leader that is present.

## Skipping a leader that equivocates

A validator that sees two signed roots for one slice before it has voted, votes skip. This could help, or could tip a split
into the range where the chain stalls. Same commit and machine; 2,000/s, 19% equivocating, 20% killed;
`tuning.skip_on_equivocation = false` against the default.

| seed | p99, voting for the first block | p99, skipping | slowest certificate, voting | skipping |
|---|---|---|---|---|
| 1 | 1,959 ms | 1,762 | 785 | 778 |
| 2 | 1,840 | 1,393 | 1,222 | 857 |
| 3 | 997 | 935 | 541 | 541 |

Skipping was better in each, so it stays. These liars still cast their votes, so neither version could stall.

**Does it make the stall of Example 44 rarer?** Counted in the simulator (1a812a5), on the same 1,000 seeds each way. A liar with
19% leads the second window, equivocates, and casts no vote. 20% is down, and 6 to 16 honest validators share the rest.

| the two versions go | stalls, voting for the first block | stalls, skipping |
|---|---|---|
| through the relays | 338 | **0** |
| straight to two sides of random size | 425 | 426 |
| straight to two even sides | 881 | 881 |

Through relays everyone sees both versions, and skipping removes the stall. Sent straight, nobody sees both before voting,
and it changes nothing. It tipped one split in 3,000 into a stall. So it stays on. It stops a leader that is run twice by
mistake, and not one that means to stall the chain.
