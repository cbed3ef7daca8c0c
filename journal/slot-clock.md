# The slot clock

Windows then had four slots. The two changes under the last heading have since been [replaced](flow-control.md).

**The problem.** The white paper closes a window's first block Δ_block after ParentReady. That adds a round of votes, 150 to
300 ms, to every fourth block, and all of it to p99.

**What we do.** The next leader closes 400 ms after the last block *closed*, which it estimates from the first piece of that
block's last slice, less half the round trip to its leader. The estimate can be late but never early, so it takes the
soonest that any block of the window implies. Blocks come every 400.3 to 401.0 ms (16 validators, five continents, 48,000/s,
three seeds). We did not build the paper's version to compare.

## 400 ms against 200

Alternately on 207aaa5: 16 validators, five continents, 20,000/s for 15 s, 32 quiet AMD cores without AVX-512.

| seed | p50 at 400 ms | at 200 | p99 at 400 ms | at 200 | cores at 400 ms | at 200 |
|---|---|---|---|---|---|---|
| 1 | 466 ms | 405 | 743 | 614 | 0.85 | 0.89 |
| 2 | 491 | 388 | 770 | 606 | 0.82 | 0.90 |
| 3 | 476 | 360 | 763 | 560 | 0.82 | 0.89 |

Halving the slot takes about 100 ms off p50 and 160 off p99. The cadence held, at 201 to 202 ms. At 16 validators it
costs under a tenth of a core. At 1,200 it would double the votes, which are what such a committee spends most on when it
is idle; we did not run that. The default stays 400, and `slot_ms` in the genesis changes it.

## The trap after a stall

A test of partitions once took 5.3 s to finalize after a heal, on a machine short of processor (c0a0295). Slots were
certified, but as skips. A stall leaves a backlog, so the first block is full, and is sent in a burst. Validators that
were slow to check it timed out. The backlog was then still there for the next leader.

We made it happen at will by giving 16 validators 7 cores. Two changes (207aaa5): while nothing is final, leaders build
blocks an eighth of the size; and a validator that is still checking a closed block waits 260 ms longer.

| `scenarios/partitions.toml`, one run each | final after a heal | slots over 2 s | p50 |
|---|---|---|---|
| 7 cores, before | 4,405 ms | 99 of 247 | 17,128 ms |
| 7 cores, after | 1,269 | 10 of 155 | 674 |
| 16 cores, after | 1,457 | 0 of 155 | 526 |

On 7 cores the promise is still broken: blocks return to full size at once, and 0.44 of a core cannot check those in time.
A leader could size its blocks by how long its own checks take. Timeouts also grow by only 5% each, as in the paper,
which is too slow to rescue a starved cluster.
