# Hundreds of validators on one machine

**The problem.** 300 validators at 1,000/s collapsed on 32 AMD cores without AVX-512 (2076992): 6% of transfers were ever
answered. Each validator has about a tenth of a core there, and used all of it.

**Where it went.** A profile of 120 validators on the Xeon: receiving 21%, the core thread 21%, the lab's link shaping 16%,
transfers' signatures and decoding 20%, pairings 14%. The largest single item was the kernel switching threads. A vote costs
under a microsecond to count, and each woke three threads on its way.

**What we did** (141cc44). The receiving thread pauses briefly inside a burst, for 5 µs times the number of validators,
and takes what came as one batch. The lab's shaper releases datagrams on a coarser grain. We did not measure either alone.

| validators, 1,000/s | machine | commit | p50 | p99 | cores each |
|---|---|---|---|---|---|
| 200 | AMD, no AVX-512, quiet | 141cc44 | 593 ms | 901 ms | 0.12 |
| 300 | the same | 45f3eb3 | collapsed | | 0.10 |
| 300 | Xeon, with other work on a few cores | 207aaa5 | 1,070 | 5,056 | 0.07 |
| 300 | Xeon, quiet | 1cb9262 | 592 | 914 | 0.09 |
| 300 | Xeon, quiet, with vote collectors | 6a09e91 | 538 | 849 | 0.08 |

Each is one run. So 300 fit only with AVX-512 and the whole machine, and with nothing to spare. Voting takes 164 ms and not 100,
which we put down to 300 validators checking the same certificate at the same moment.

**1,200 validators** ran with slots of 6 s at 50/s (1cb9262, one run). Every transfer was final, each block in one round, and
the checker found no violation. The machine was saturated, the load generator ran late, and so the times are void.
We tried no shorter slot. Starting took five minutes: almost two for 1,200 processes to link up and resume, and the rest
for six latecomers to sit out their nine windows.
