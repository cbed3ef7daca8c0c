# What the fixes since 0.2.0 cost the main job

Many of them add a read, a check or a write, so we timed `bench-steady` with ten validators for 30 s, at 48,000 transfers a second. The two builds took turns on an idle AMD EPYC with 32 cores.

| three runs | 0.2.0 | f3fae277 |
|---|---|---|
| p50, ms | 508, 506, 507 | 507, 508, 505 |
| p99, ms | 783, 784, 783 | 783, 786, 784 |
| cores a validator | 0.81, 0.78, 0.76 | 0.79, 0.79, 0.75 |
| most memory, MB | 396, 392, 397 | 397, 397, 400 |

No cost showed then. We timed the last fixes in the same way.

| three runs | 0.2.0 | 6d6a170b |
|---|---|---|
| p50, ms | 508, 506, 506 | 512, 507, 509 |
| p99, ms | 783, 784, 783 | 787, 783, 785 |
| slowest, ms | 1,045, 1,140, 1,216 | 1,214, 1,255, 1,127 |
| cores a validator | 0.82, 0.78, 0.76 | 0.86, 0.77, 0.81 |
| most memory, MB | 389, 396, 401 | 389, 399, 408 |

The medians are 3 ms, 2 ms and 0.03 cores worse, and the ranges overlap. But so short a run has no long history to scrub, no change of committee and no fault. Each bug's page has what its fix costs there.
