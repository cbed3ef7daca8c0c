# 432. One slow path fills the socket for all peers

**Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it showed.** The way to one peer of five had 128 kbit/s, and its queue of 1,000 packets was on the validator's own machine, as with a tunnel or a shaper.
In two periods of 30 s, 36,000 and 27,000 transfers were paid, 4 and 12 slots were skipped, and the socket refused over 10,000 datagrams. The status said "Healthy."
With the same queue at the router, 180,000 or more were paid, and nothing was skipped or refused.

**The cause.** A queued datagram stays charged to its socket, and all peers share one. Once that is full, a send waits 10 ms and is dropped, whoever it is for, and also if it is a vote. `would_clog` guards only against dead neighbours.

| option | |
|---|---|
| A socket for each slow peer, or for each sixteenth of the peers | The kernel would count exactly. But they must share one port, where they would also receive, and the steering of floods counts on their order. |
| A bound on the bytes that a peer has not acknowledged | Data has no acks, and they would cost every validator datagrams. |
| **Probe all peers while the buffer stays half full** | A probe waits behind its own peer's queue, so the slow one answers late. It needs no new message, and a healthy validator pays one system call a tick. |

**The fix.** After a second at over half, a peer that is lost, or was when it last answered, gets nothing but probes while the buffer is over half. Those drops count as `slow_path`.

**On real processes,** six validators ran with the old program and the new at once, on a crowded machine, so the counts of transfers are provisional. Each row is two periods of 30 s.

| | paid | slots skipped | refused by the socket, in all |
|---|---|---|---|
| before | 72,000; 35,472 | 2; 8 | 4,501 |
| after | 78,000; 87,000 | 0; 0 | 0 |

**What is left.** The cause is known only after a second and a route's patience. If the buffer fills sooner, the others have only the room that the slow path frees. A validator whose whole line is so thin that half the buffer takes longer than that patience found all its peers late, and [dropped votes as readily as pieces](bug-641-a-thin-line-dropped-votes.md).

**The test.** `a_slow_path_to_one_peer_leaves_room_…` expected the failure at the bare socket, which knows no peers' answers. It now runs three whole networks. Without the fix, 3 of 200 votes arrived.
