# Lanes, and what the entry validator pays

**The problem.** One thread served every connection, checked every signature and made every receipt, so a node topped out at 59,000 transfers a second. [A scheduler of our own](crowds.md)
rationed that thread, and caused bugs [140](bugs/bug-140-interrupted-turn.md) and [142](bugs/bug-142-pass-in-the-crowd.md): a request that had begun went to the back of 8,000 others for each step, with its passes in hand.

## The design

| option | why not, or why |
|---|---|
| One runtime on many threads | A crowd is then in every thread's queue. Not built. |
| A thread for each of the four old lanes, and nothing else | Within a lane each step of a request still waits a whole round. The planted bug `crowd-begins-at-once` is this design. |
| A low priority for all without credit | A till's first request has no credit, and would wait on any busy machine. Not built. |
| A timer on the wait to begin | 8,000 timers that fire together fill the run queue again. So the wait is looked at when its turn comes. |
| Several threads for merchants | Each would have smaller batches, which is what costs most. Large batches go to a pool instead. Not built. |
| The desk on the merchants' thread | It saved 2 to 5% of the API's time in two runs, which is too little for letting connections delay final blocks. |
| **Five lanes and a desk; requests wait before they begin** | [Chosen](../docs/design/server.md#lanes). The fifth lane, for those who ask without pause, does what the old head start did. |

## What a transfer costs where it enters

Two validators took 4,800 transfers a second each, as each of ten does at 48,000/s. A profile of the API's thread gave: signatures 39%, the runtime and HTTP 13%, the allocator 10%, the kernel 9%, JSON 7%, bech32 6%, seats and waiters 5%.
By arithmetic the roofline is about 4 µs: under 2 for a signature in a large batch, and the rest to read 383 bytes and write 1,130. **The gap is what each batch of a dozen costs,** with cold caches and a chain of 256 doublings of its own.

The host was saturated, so the figure is the API's time over that of all other threads, from one or two runs of 12 s each. The last three rows also have faster signatures from elsewhere, and in the last two the other threads got cheaper too.

| step | µs a transfer | ratio |
|---|---|---|
| before | 30.7 to 37.6 | 0.78 to 0.83 |
| lanes alone | 35.3 | 0.80 |
| our own bech32 reader, receipts written straight as hex, ids and leaves hashed once and in lanes, fewer allocations | 27.3; 29.8 | 0.71; 0.70 |
| the same, with batches always 2 ms apart | 28.2; 29.2 | 0.72; 0.74 |
| **batches up to 10 ms apart while no close is near** | 23.5; 26.5 | 0.66; 0.68 |
| batches always 10 ms apart, which adds latency | 24.3 | 0.65 |

The four small changes were not timed apart. In the profile bech32 fell from 6% to 2%, and JSON from 7% to 5%.

**A transfer that waits loses nothing unless it misses its block.** The forwarder knows when the next block closes, so it tells the API how much slack there is. A wrong estimate costs 8 ms at most.

On a quiet machine of 32 cores, 48a0c1ec and 0f5f016f ran alternately, three times each. The first three rows ran side by side.

| | before | after |
|---|---|---|
| that load: the API's µs a transfer; a validator's cores | 46 to 48; 0.49 to 0.51 | 31 to 33; 0.37 to 0.39 |
| its p50 / p99, ms | 370 to 371 / 593 to 594 | 369 to 373 / 595 to 596 |
| one validator, offered 180,000/s by eight clients for 9 s | 38,000/s | 174,000 to 184,000/s, at a p99 of 546 to 617 ms, with `http` at 0.66 of a core |
| `crowd.toml` cut to 18 s: p99, ms | 789 to 792 | 792 to 806 |
| five validators, a step from 50,000 to 200,000/s for 10 s | not run | **a miss:** 132,000 to 146,000/s, at a p99 of 4.3 s or worse. The time is in forwarding, and `http` is at 0.32 |

**Wrong guesses.** Parsing and hex looked like the cost, and were a seventh of it. `perf report --comm` mixes in other threads' samples unless it also sorts by thread, which for a while blamed `memmove`.

**TCP's timer is not set.** `TCP_RTO_MIN_US` would cut the 200 ms wait after a loss. But Cubic halves an idle window for each timeout that passes, and receipts leave in one burst a slot, so it may slow every burst.
That needs a link with delay to measure, and we had none.

## Old receipts, barriers and bans

| one run each, on a busy machine | before | after |
|---|---|---|
| a receipt from a block of 16,000 in the log, median of 100 | 17 ms, measured earlier | 0.70 ms at a validator, 0.78 at a follower |
| a statement | 12 ms a block, measured earlier | 0.33 ms a transfer |
| an expiry's excerpts from the disk | 18 ms a block, measured earlier | 116 ms for 48 blocks, of which 28 were that full. No restart was timed |
| `tidewater balance` back to back, among 4; among 16 | 202 ms | 15 ms; 49 ms |

A block's outline lies in a file of its own, not in the log, so the format stays and the header's root is its checksum. A follower's index notes which runs of a block mention an address.

Barrier rounds were spaced because they shared a peer's 16 answers a second with the questions about lost votes. They now have their own allowance, within the same equal share of all replies. From 100 validators on, and under protocol 1, rounds are spaced as before.

A validator that bans another now sends it an unasked pong, which it checks with a ping. Before, it [waited for its round of pings](told-of-a-ban.md). The gain was not timed.

## Under faults

These ran on a host that other work saturated. `crowd` broke no promise. `floods` broke D46, with TypeScript tills of up to 15 s; the old code was not run beside it.
`greedy-clients` first stalled the chain, in a run that the lab calls void, for its own generator was 3.7 s late. Then four builds ran side by side: the old code and lanes alone broke D46, and the last two broke nothing.
`pester` stalled with the old code and the new, and so decides nothing. Its late answer was a wait of 0.9 s for a silent core, which is now 0.5 s.
`crowd.toml` missed five of its limits with a p99 of 5.6 s, in all regions, and from 40 to 51 MB of growth at every validator, while the host had a load of 110.
On a calmer host it met every limit but one, at a p99 of 923 ms. **Memory grew by 35 to 49 MB, against 30,** at all seven and least at the victim. The mean rose to 375 MB until about 130 s, and then stood.
Two controls then missed their limits on latency, for the host was saturated again. The code before lanes rose to 349 MB, with a growth of 5 to 16, and lanes with the four small changes to 372 MB, with up to 32. **The cause is not found, and may be ours.**
