# 281. Lying peers could fill the table of neighbours, and have long stretches read

This is the validators' part of that bug.

**Found** by reading, by models that attacked [the links](../links-attacked.md) and [repair](bug-36-greedy-peers.md), and wrote neither.

## The kernel's table of neighbours

**How it showed.** Eight keys named dead addresses on a validator's own IPv6 network, or on networks that it knew only by a route. Each probe took an entry: after 4 s the tests found 632 and 954, where the table holds 1,024 by default. Once it is full, a live neighbour cannot be added.

**Cause.** The guard watched only the send buffer, which holds thousands of probes. And it knew a network only by an interface's address.

**The fix.** A peer has an equal share of 512 entries for neighbours that do not answer, and at least two. An entry counts for the 8 s in which the kernel cannot evict it. Routes without a router now count as our own networks, except on tunnels.
A bound on all the addresses that a peer names was not chosen: a stranger could use it up by replaying the old introductions of a validator that often moves.

**Tests.** `liars_do_not_fill_the_table_of_neighbours_…`, two of them, on real sockets in a namespace. They count the entries, for the kernel's limit is the whole machine's.

**What is left.** Over 500 lying keys can still fill a table of the default size. A peer whose name has more dead addresses on our own network than its share may be reached only once it calls us.

## Requests for old certificates

**How it showed.** A request is charged as one read, but the answer read a row for every block of a stretch without certificates. Liars choose how long such a stretch is.

**The fix.** The reader remembers each stretch of 16 blocks or more, so it reads it once. Charging by the row was not chosen: one request would then overdraw the disk's shared budget for longer than honest requests wait.

**Test.** `requests_that_begin_anywhere_in_a_long_stretch_have_it_read_only_once`. It counts reads. This part was not run on real processes.

**What it cost.** Up to about 2 MB of memory.
