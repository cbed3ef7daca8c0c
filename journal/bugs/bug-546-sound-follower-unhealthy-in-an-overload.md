# 546. A sound follower was unhealthy in an overload

**Found** by a model that tested the fix of [bug 434](bug-434-follower-relayed-to-itself.md), and wrote none of it. It was never released.

**How it showed.** Four validators had 4 Mbit/s each, and a backlog. A payment at the follower waited up to 23 s, and its `/health` failed in 43 of 99 checks, while its source's passed in all.

**The cause.** A block under half of the chain's limit was taken to have had room. But congestion control held the blocks near 600 transfers, and they were full.

**The fix.** No leader's limit is under 32. So only a run of blocks with under 16 transfers counts.

**What is left.** On a chain that is seldom so quiet, a follower that passes transfers to itself is not noticed. To know that for a fact, a stream would have to name the followers that it has come through.

**The test** is `only_nearly_empty_blocks_that_pass_an_overdue_transfer_by_…`.
