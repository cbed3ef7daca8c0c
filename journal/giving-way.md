# Giving way: downloads, old blocks and memory

Every real run here was on five cores of a machine with a load of 80 to 230, so its times are rough.

## A download that stayed at its least window

After a restart of 1,200, [three validators on one machine](twelve-hundred-on-0.2.0.md) fetched at 0.35 MB/s. Pauses alone [had not reproduced that](congestion-among-many.md). Loss does, in the pacer's test, though we have no record to show that it was the cause there.
Once a queue had ended the shared window's start, one loss undid two prompt answers. So a machine that drops about a third at any pace never left the least window.

The test fetches 20 MB from 30 sources. Its machine drops a fifth of the requests, and all that arrives for 80 ms in every 410. Each row is one change by itself, on one seed:

| | seconds | longest queue on a clean thin line, ms |
|---|---|---|
| before | over 60 | 198 |
| **a window that has reached its least starts afresh** | 18.4 | 198 |
| **two losses undo one prompt answer, as in the start** | 11.2 | 198 |
| a least window of 12 requests, for 2 | 21.2 | 430 |
| the start resumes whenever the queue is short | 11.7 | 413 |

We took both bold rows, which together take 11.2 s. The windows for each source, which keep the storm away, are as before.

**Among ten real validators this gained nothing.** One returned to 20 s of blocks at 6,000/s, lost 30% of what it sent, and was stopped half of the time. It voted after 39.7 s before, and 38.6 s after.
We guessed that its pauses shrank the sources' windows. A patch for that about halved the time in the test with nine sources. Real runs then took 38.3, 26.1 and 17.5 s, the first and last on one seed. That proves nothing, so it was left out until [later](a-fifth-returns.md).
`forecast-return-storm` ran only with that patch as well: repair was refused 12,388 times, and all caught up within 13.2 s.

A trace of the last run showed the shared window at 100 requests, and loss holding all nine sources' at one. A large committee should suffer less, for a slow download takes on 32 sources.
It also showed that a segment which is asked for again is timed from its first asking, which read as delays of up to 6 s. Neither is mended. In the first two runs, executing the blocks that had come meanwhile took another 11 s.

## Memory in `crowd` and `overspender`

**We found no leak, and did not change the product. The scenarios were replaced.** They compared their last two thirds while the registers of 288 blocks, two snapshots and the replay window were still filling.
With an allocator that counts, one validator of `overspender` had 73 MB live after 10 s, 160 after 130 s, and 151 to 169 from then until 370 s. Its resident memory was about 200 MB more, and still rose slowly.
Six or seven buffers of 5 MB are part of the rise, and we did not find whose they are.

Both scenarios now last 420 s. The old spans are steps with their old limits on latency, the limit on skipped slots is scaled by the length, and the limit on memory fell from 1,000 MB to the first long run's peak and 30.

| | growth, against 30 MB | peak, MB |
|---|---|---|
| `crowd`, seed 3 | 13.8 | 567 |
| `overspender`, seed 2 | 12.1 | 382 |
| `overspender`, seed 3, beside other runs | 21.2 | **437, which misses the new limit of 412** |

## Old blocks on thin lines

[Serving an eighth until the network has recovered](patches/archive-gives-way.patch) makes `old_blocks_give_way_at_the_first_sign_of_a_queue` pass. Five real validators on uplinks of 30 Mbit/s carried 2,000/s, beside 20 readers of dropped blocks:

| seeds 1; 3 | p99, ms | old blocks that the audit did not get in time |
|---|---|---|
| as it is | 3,766; 1,273 | none; none |
| with the patch | 1,140; 1,006 | 3; 10 |

It buys latency with a broken promise, so it is left out. Seed 2 was void on both, for we had put four runs on the same cores.

## Overload that did not level off

A limit on datagrams alone did not reproduce the collapse at 96,000/s. At a third of that scale, 150 validators with five to a machine of 20,000 datagrams a second were offered 32,000/s.
That forecast made blocks of about 10,000 throughout, which is no less than at 24,000/s, and skipped one slot. The one at full scale did not finish. The real machines also answered "busy" two million times, which costs a forecast nothing. We changed nothing.
