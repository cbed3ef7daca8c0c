# Pacing every fan-out

**The problem.** With four slots and the early start, the forecast of 1,200 validators, five to a machine, still had a p50 of 870 ms at 48,000/s, where links of their own give 515. The machines were only
half used, yet they dropped 12.8 million datagrams. In most slots too few witnesses were heard, and every vote waited 320 ms.

A relay sends each piece to 1,200 peers, and a processor writes those in 5 ms. A machine's way out took 20 ms for them, and held 2,000. So two fan-outs that met lost most of one, whatever its priority.

## A model

A forecast of that size takes minutes. So we wrote a throwaway model of only the sending: 240 machines that send 42,000 to 70,000 datagrams a second, the leader's slices, 96 witnesses of whom 72 decide,
12 collectors, and no repair. It takes a second for 40 slots. *Failed* is the share of validators and slots with no one-round certificate unaided. One seed, at 48,000/s:

| | dropped | failed | close to final, p50 / p90 ms |
|---|---|---|---|
| as it was | 6.6% | 92% | |
| fan-outs paced to 60,000/s | 2.5% | 2.6% | 360 / 427 |
| **to 40,000/s** | 1.3% | 2.6% | 354 / 417 |
| to 30,000/s | 0.7% | 0 | 353 / 414 |
| to 20,000/s | 0.1% | 0 | 360 / 430 |
| each piece dealt to two relays, who send to half each | 2.0% | 56% | |
| that, and 40,000/s | 0.2% | 2.6% | 347 / 412 |
| 30,000/s, and the leader's machine relays too | 0.8% | 15% | 372 / failed |
| links of their own: unpaced; 40,000/s; 30,000/s | 0 | 0 | 297 / 365; 315 / 378; 325 / 391 |

2.6% is one slot, whose last slice was dropped on the leader's machine. The real validator deals such a slice again.

We took 40,000/s. It has nearly all of the gain, and costs least where links are good. A validator with more than an equal share of the relaying gets more in proportion, so a chain with no relay cap
is not held back. Halved fan-outs would gain 7 ms more, but double what the leader sends, and its machine is the weakest point. They were not built.

**Why pacing had not helped before.** The old limit held back everything, so a leader's pieces waited behind its own messages to all. Live messages for one peer now pass.

## The forecast

`forecast-shared-steady`, seed 77, still with 384 witnesses and 48 collectors; the step of 48,000/s:

| | p50 / p99 ms | datagrams dropped | votes that waited for the slow rule |
|---|---|---|---|
| unpaced (1011c35) | 870 / 1,240 | 12.8 million | 17,336 |
| paced (005c5ad) | 668 / 1,045 | 7.6 million | 1,452 |

## A wrong guess

We expected much of relays in the receiver's own region, which spare a piece its detour. In the model the blocks came 60 ms sooner, and were final 2 ms sooner. A one-round certificate
needs the votes of a far region, and those need the witnesses, so the pieces are not what it waits for. It would also have let liars starve a region.

## Workers at a lower priority lost

A slice wakes all of a validator's workers at once, and on a busy machine the threads that relay and vote then wait for a core. So we ran the workers at a lower priority (a06504e). On 31 real machines, one run each,
p50 / p99 at 48,000/s went from 717 / 1,171 ms to 608 / 908, and at 57,000/s from 871 / 1,815 to 869 / 2,005. The first of those runs was also the machines' first, so that was a hint and no more.

But on a machine with no time to spare, the workers then got almost none. In `bench-stall` on eight cores they had 0.08 of a core for each validator, less than the API's thread and the core's, which were busy with the backlog that
this made. A priority that fails just when load is the trouble is not worth a hint, so it is gone. It [came back](unchecked-blocks.md#on-real-machines) for the checks that others can make for us.
