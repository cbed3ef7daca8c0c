# 431. If offloaded sends vanished, blocks stopped, and all said "Healthy"

**Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it showed.** A filter at the router imitated a platform that takes `UDP_SEGMENT` with no error and loses the run. Single payments passed, and 127 of 159 slots were skipped under batches. No faulty driver was run.

**The cause.** The offload was given up only on an error, and the gauges were lone datagrams, so they passed.

**The fix.** While runs go to a peer, each round of gauges begins with a run of two, of 711 bytes each. At first they had 1,000, which a path with an MTU of 1,000 lost, so that its host made four times the sends. If a lone gauge behind it is answered first, that peer gets lone datagrams until a later run of gauges is answered.
A peer of 0.3.0 answers a gauge of any length, so no version is new.

One miss is enough, where the MTU takes five: a false alarm costs only system calls, for one peer and one round, and a true one stops blocks.

**What is left.** The loss lasts until the next round, which is 5 s away at most, or 30 s among 1,200. A path that loses only runs of more than two is not noticed. The status does not name the paths that have lost the offload.

**The test** is `a_path_that_loses_offloaded_runs_…`. Before, no message arrived in 60 s.
