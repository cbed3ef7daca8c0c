# What the fixes since 0.2.0 cost the main job

Many of them add a read, a check or a write, so we timed `bench-steady` with ten validators for 30 s, at 48,000 transfers a second. The two builds took turns on an idle AMD EPYC with 32 cores.

| three runs | 0.2.0 | f3fae277 |
|---|---|---|
| p50, ms | 508, 506, 507 | 507, 508, 505 |
| p99, ms | 783, 784, 783 | 783, 786, 784 |
| cores a validator | 0.81, 0.78, 0.76 | 0.79, 0.79, 0.75 |
| most memory, MB | 396, 392, 397 | 397, 397, 400 |

No cost shows. But so short a run has no long history to scrub, no change of committee and no fault. Each bug's page has what its fix costs there.
