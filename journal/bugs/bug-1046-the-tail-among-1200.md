# 1046. Among 1,200, one stumble became a tail of seconds

**Partly fixed; K15 and K16 stay. Found** in the runs of 0.4.0 on rented machines.

**How it showed.** The p99 was 4 s while a fifth died, and 9 s on one seed with no death.

**The cause.** A run of absent leaders, or one that failed, left a gap and a short block. Blocks of 24,000 cleared that backlog slowly, and it was served out of order.

**The fix.** [A leader begins in time after absent ones, and full blocks make up for a gap](../room-to-drain.md). [The backlog is held](../a-backlog-in-order.md), and not refused. [On sound machines](../where-the-time-goes.md#among-1200) the p99 with a death was 1,128 ms, against 2,312 for 0.4.0, once each.

**What it costs.** Forecasts of machines without room are worse than before. Nothing has been shown on a robbed fleet, and why its starved leaders failed is still [a guess](../the-tail-in-forecasts.md#2-why-starved-leaders-fail-without-resigning).

**The tests** are those of the leader, its reserve and the pre-votes, and the benchmarks `fleet-away` and `forecast-tail-*`.
