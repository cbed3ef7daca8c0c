# 1018. A path that lost offloaded runs of three stopped payments

**Known** since [431](bug-431-offloaded-runs-vanish.md), and shown on real processes by a model that wrote none of the code.

**How it showed.** A filter dropped sends of over 3,000 bytes. Two blocks were made in 136 slots, and most statuses said "Healthy". No faulty driver was run.

**The cause.** The run of gauges had two datagrams, whatever the traffic had.

**The fix.** It has as many datagrams and bytes as the longest run since the last round. While runs are lost it does not shrink, or a quiet round would bring the offload back.

**What it costs.** Up to 47 kB and 64 short answers, once a round, on a link that has carried a run of that length. A round is 5 s, and 90 s among 1,200.

**What is left.** The loss lasts until the next round, for each path. The status does not name such paths.

**The tests** are the two `a_path_that_loses_only_…`. Before, no message arrived in 60 s.
