# 1,200 real validators, after the redesign

One start of 245 rented machines of 8 cores in five sites, on `d9e6f8b`: 240 with five validators each, and five that offered the load. Their network added the profile's round trips, jitter and loss.
The scenarios were the `fleet-*` ones as written, with a relay cap of 120%, two workers and a million accounts. Each ran once, and the checker judged each.
**Their reports were lost** with the machine that held them. These figures were copied from them beforehand.

| scenario | final a second | p50 / p99, ms | unanswered | slowest slot, ms | honest leaders skipped | cores, memory | |
|---|---|---|---|---|---|---|---|
| `fleet-storm`: 24,000/s, 19% withholding | | 735 / 1,524 | 0 | under 2,000 | 0 | 0.47, 246 MB | passed, but few blocks were seen to be withheld |
| `fleet-steady`: 48,000/s for 60 s | 41,225 | 3,275 / 16,144 | 2,711 | 2,009 | 1 | 0.72, 382 MB | **failed** |
| `fleet-full-blocks`: 66,000/s offered | 48,493 | | 0 | 1,469 | 0 | 0.75, 351 MB | missed 57,000, and levelled off |
| `fleet-away`: 48,000/s, a fifth dies and returns | 36,180 | 4,599 / never | 320,276 | 3,305 | 2 | 493 MB | **failed** |

No promise of safety broke. The two failures broke the promise of two seconds. `fleet-faults` and `fleet-liars` did not run, for the machine time was used up. All 1,200 were voting 19 s after each launch.

## What ran out

Not the network, this time. In `fleet-steady` a machine sent 28,400 datagrams a second and dropped 240. The machines were 62% busy on average. Yet 91 blocks were throttled, 1.4 million transfers were forwarded again,
and a window's first block often held 2,000 to 12,000. The forecast of the same commit had said 619 / 901 ms.

That forecast differed in two ways. Its machines were all alike, with a core for each thread, where rented ones differ twofold and five validators check each slice at the same instant. And its load came in at all 1,200,
where a run has 120 clients. It can now do both (`--slowest`, `clients`). With workers two to five times slower than measured, 60 validators then fail much as the real ones did: 36,660 a second, and a p50 of 2,348 ms.

So the processor ran out, on the slower machines and in bursts, and four things turned that into a backlog that never ended:

| cause | how we know | mend |
|---|---|---|
| The slowest quarter set the size of blocks, and a slow validator kept its own clients waiting. | forecasts, with and without; one pair of real runs | [a notarized block waits for no checks](unchecked-blocks.md) |
| A new leader had to check its parent and its own first block at once. | the forecast shows small first blocks with workers three times slower, and not with two | the same |
| Forwarders told clients "busy" while the leader had too little. | traces of real runs; no control showed a gain | [only what is held back counts](starved-leaders.md) |
| A hiccup cost a validator up to 48 slots of low reports, so a quarter could always be recovering. | by arithmetic only | two capacities, of which the machine's own grows back quickly |

**None of these mends has run among 1,200 real validators.** They ran among 45 to 75, on machines made as short of time, and there [they helped but did not end the trouble](unchecked-blocks.md#on-real-machines).

## For the next start

- Run `fleet-steady` first, and fetch its report and `machines.json` before anything else.
- Where the start-up has stalled the chain, blocks grow back from 250 over 8 s. In `fleet-storm` that throttled 15 blocks. The load should not meet that unless it is what is being tested.
- If it falls short, look at the blocks of the slowest machines' leaders. A leader must check all that it proposes, and no certificate spares it that.
