# 710. Where all were short of something, nobody asked for smaller blocks

[Routing around the slow](../slow-validators.md) first had one late block silence a validator's report for 16 slots. At most two fifths are late with any one block, but they are other ones each time, so soon most were silent. Three forecasts that had passed before showed it. It was never released.

Each figure is the percentage of honest slots that were skipped, on seeds 1 to 4. The suspects were turned off one by one in a single build.

| | a long backlog on a shared line (at most 8) | half the stake turns slow |
|---|---|---|
| as it was | 6.3; **12.6; 24.2**; 5.4 | 0; **27.0**; 0; **10.3** |
| no leader gives way | 6.3; 15.1; 24.2; 16.5 | the same |
| no report is silenced | 1.6; 2.8; 2.4; 1.6 | none |
| no block counts as late | 1.6; 1.6; 3.1; 3.1 | none |
| silence only from a late block of our own machine's making, or from trailing | 5.1; 8.5; 5.4; 1.6 | not run |
| silence only from the former | 1.6; 2.8; 2.4; 1.6 | not run |
| the first fix alone | 15.4; 11.0; 6.0; 10.5 | none, on eight seeds |
| **both fixes** | 4.3; 0.4; 2.0; 0.4 | |

- **The late report as everybody does, and the leader decides.** It leaves them out only while the others that it hears are enough for a certificate. It never follows less than a quarter of the stake, so liars gain nothing that they lacked before anyone trailed. The test is `the_reports_of_the_late_count_only_if_…`.
- **On a congested line, only a validator's own workers and inbox make a block count as late.** Smaller blocks cure congestion, and the line may be everybody's. Loss that has become usual is no congestion, so one on lossy wires still trails. The test is `a_congested_line_makes_no_block_count_as_late`.

**A wrong guess** was that the first fix would do for both. On the shared line the validators' estimates lie far apart, and those who are late have the lowest.

**The price.** A quarter of the stake behind thin lines sets the size of blocks again, as in 0.3.0.
