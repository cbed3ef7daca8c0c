# 432. One slow path fills the socket for all peers

**Open. Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it shows.** The way to one peer of five had 128 kbit/s, and its queue of 1,000 packets was on the validator's own machine, as with a tunnel or a shaper.
In two periods of 30 s, 36,000 and 27,000 transfers were paid, 4 and 12 slots were skipped, and the socket refused over 10,000 datagrams. The status said "Healthy."
With the same queue at the router, 180,000 or more were paid, and nothing was skipped or refused.

**The cause.** A queued datagram stays charged to its socket, and all peers share one. Once that is full, a send waits 10 ms and is dropped, whoever it is for, and also if it is a vote. `would_clog` guards only against dead neighbours.

**What would end it.** No one destination may take the whole send buffer. The kernel counts by the socket, so that takes a socket for each slow peer, or a bound on the bytes that a peer has not acknowledged. Neither has been tried.

**The test** is `a_slow_path_to_one_peer_leaves_room_…`, which expects the failure.
