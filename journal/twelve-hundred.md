# 1,200 real validators, after the redesign

There were two starts, and neither carried 48,000 transfers a second.

## The first start

245 rented machines of 8 cores in five sites, on `d9e6f8b`: 240 with five validators each, and five that offered the load. Their network added the profile's round trips, jitter and loss.
The scenarios were the `fleet-*` ones as written, with a relay cap of 120%, two workers and a million accounts. Each ran once, and the checker judged each.
**Their reports were lost** with the machine that held them. These figures were copied from them beforehand.

| scenario | final a second | p50 / p99, ms | unanswered | slowest slot, ms | honest leaders skipped | cores, memory | |
|---|---|---|---|---|---|---|---|
| `fleet-storm`: 24,000/s, 19% withholding | | 735 / 1,524 | 0 | under 2,000 | 0 | 0.47, 246 MB | passed, but few blocks were seen to be withheld |
| `fleet-steady`: 48,000/s for 60 s | 41,225 | 3,275 / 16,144 | 2,711 | 2,009 | 1 | 0.72, 382 MB | **failed** |
| `fleet-full-blocks`: 66,000/s offered | 48,493 | | 0 | 1,469 | 0 | 0.75, 351 MB | missed 57,000, and levelled off |
| `fleet-away`: 48,000/s, a fifth dies and returns | 36,180 | 4,599 / never | 320,276 | 3,305 | 2 | 493 MB | **failed** |

No promise of safety broke. The two failures broke the promise of two seconds. `fleet-faults` and `fleet-liars` did not run, for the machine time was used up. All 1,200 were voting 19 s after each launch.

### What ran out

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

These mends first ran among 45 to 75, on machines made as short of time, and there [they helped but did not end the trouble](unchecked-blocks.md#on-real-machines).

## The second start

The same number of machines, on `8fa0be6`, which had those mends, [one for leaders](starved-cores.md), and links that follow peers who move. The reports are kept: [steady](../reports/1200-steady) and [full blocks](../reports/1200-full-blocks).

| scenario | all voting after | final a second | unanswered | honest leaders skipped | the checker |
|---|---|---|---|---|---|
| `fleet-steady` | 26 s | 38,136 | 219,822 | 3 | two validators served no final blocks; an outcome after 2,057 ms; the unanswered |
| `fleet-full-blocks` | 101 s | 38,142 | 0 | 1 | the same two served none; 39 outcomes were late, the slowest at a validator that had fallen out |
| `fleet-away` | never: one was not after 240 s | | | | |

The lab then gave up, and the machine time was nearly spent. Five of seven scenarios did not run.

### A storm of hellos

In `fleet-steady`, 20 validators on four machines made next to no transfer final. The three that we looked at sent 7,000 to 9,000 hellos and probes a second. The healthy ones sent about 230, which is 12 to each of the 20.

A link that is not sure tried again every 150 ms while there were messages for it, and there always are. That is 8,000 a second among 1,200, in each direction, and five validators to a machine made it more than the whole load.
A machine that fell behind at the launch so stayed behind. Its queues seem to have been tens of seconds long: two seconds into the next run, one validator was getting 10,000 datagrams a second on sessions that it had never held.
The 150 ms were older than this start, and the first had all voting after 19 s. We do not know whether the new probes or worse machines made the difference.

The gaps now double up to 2 ms for each validator (`3fde481`). In a test, one of 1,200 that gets no answer sends about 600 a second, where it sent 8,000. The price is that a link which is still unmade when a long partition ends
can take 2.4 s to be tried. With 17 validators to a machine, the two that we looked at had made nearly all their handshakes within 6 s. There was no control for that.

### What else ran out

We cannot tell what the chain would have carried without the storm. These were beside it:

- **The machines.** The median was 76% busy, and one in ten over 85%. Their hosts stole 5% of the median machine's time, and 13% or more of one in ten. The median sent 36,000 datagrams a second, and dropped 530.
- **Blocks were 460 ms apart, and not 400.** A window's first block mostly closed 100 to 500 ms late, waiting for its parent. Full blocks took 250 to 400 ms to reach half the validators, where 150 validators need 200.
  103 blocks were throttled.
- **Serving the 20 took 9% of everyone's processor time.** They asked all for old blocks, got 8 GB, and completed 49 blocks. We think that each peer reads and hashes a whole block to serve one segment of it. Not mended.

### A stall that feeds itself

To try the mend, we started 1,200 on 70 machines, 17 to each, on `3fde481` and with no load yet. No block was final after 80 s, and the lab gave up.

While a slot has waited 1.1 s, each validator sends its votes to all every 260 ms, in up to two datagrams. The two that we looked at sent 3,000 to 18,000 datagrams a second, mostly over 8,000, where a validator at full load sends 6,500.
Their machines dropped over a third, so certificates were late, and so it went on. Five to a machine would be 40,000 to 90,000 a second, which is also more than such machines send without loss. So a partition among 1,200 on them may not heal in time.

[`forecast-crowded-stall`](../scenarios/forecast-crowded-stall.toml) shows a mild form in 20 s: 400 validators, ten to a machine that sends 16,000 datagrams a second. With no partition no slot takes 2 s. After one, an outcome takes 4,422 ms,
against 830 on machines that send 60,000. That chain does recover.

**This was [mended later](bugs/bug-24-stall-feeds-itself.md).** That pace is what ends a stall within two seconds of a heal, and what tells peers that we are not silent. Sending to a share of the peers each time, and to all once a peer is heard from again, may keep both.

### What we did wrong

- A rehearsal with 150 cannot show what grows with the square of the committee, and the forecast has no handshakes. A launch of 1,200 idle validators on 70 machines takes three minutes. It should have come first.
- The lab waits for every validator to vote, and we had doubled its patience. One sick machine so cost 340 s of the 800 that we had. It should go on without a few, and count them as crashed.
