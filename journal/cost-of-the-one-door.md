# What protocol 3 and the one door cost the main job

**Nothing that we can measure.** Ten validators carried 48,000 a second on an otherwise idle virtual EPYC with 32 cores, and 0.3.0 ran alternately with the new build. No run had a violation, or a transfer unanswered. No committee changed in them.

    unshare -n sh -c 'ip link set lo up; target/release/tidewater-lab run --scenario scenarios/bench-steady.toml \
        --validators 10 --seconds 40 --seed 70311 --out out/steady'

| build | protocol | seconds | p50 / p99, ms | cores for each validator |
|---|---|---|---|---|
| 0.3.0 | 2 | 40 | 511 / 785; 510 / 784; 510 / 787 | 0.78; 0.74; 0.75 |
| `8815f2bb` | 3 | 40 | 517 / 794; 518 / 795; 517 / 794 | 0.77; 0.78; 0.78 |
| 0.3.0 | 2 | 25 | 518 / 795; 515 / 793; 516 / 795 | 0.87; 0.81; 0.80 |
| `b70a855e`, with the fixes of links and names | 2 | 25 | 515 / 794; 513 / 791; 512 / 791 | 0.83; 0.80; 0.80 |

The first pair is 10 ms apart. The protocol is part of a chain's id, and so draws other leaders, which is why we ran the second pair with `--protocol 2` on both sides. There the gap is gone.
That points to the leaders, but does not prove that protocol 3 itself is free: we did not run it on other seeds.
