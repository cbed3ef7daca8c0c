# A small MTU: long messages go in halves

## The problem

Our longest packets are 1,479 bytes over IPv4, and 1,499 over IPv6. `quinn-udp` forbids fragmentation on the socket, because QUIC finds a path's size by itself, and we did not. The guide asked for an MTU of 1,500, and nothing checked it.
A model review ran four validators at Google Cloud's 1,460, where a burst skipped 12 of 20 slots, and at VXLAN's 1,450, where old blocks were `unavailable`. All said `Healthy.`, for an idle chain and a single payment fit.

## The options

| option | outcome |
|---|---|
| Shorter messages for all | Not built. It changes the pieces and the stored shares, and costs every link about a sixth more packets |
| Let the kernel fragment, as the review proposed | It passed the review's two cases on loopback. Not built, by argument: over IPv6 a hop midway needs ICMP to come back, and many networks drop that or the fragments. Segmentation offload is lost on such paths. The kernel's room for fragments is shared, and strangers or steady loss can fill it. We would need probes anyway, to name the cause |
| Pad the hello, so that such a link is plainly down | Not built. It names the fault and does not mend it, and 0.1.0 would drop that hello |
| **Probe each path, and split in the link** | Chosen. It needs nothing of the network, each half is authenticated before it takes room, and 32 messages still leave in one system call. It costs a link version, so a link with 0.1.0 is no better than before |

Three choices within it:

- **A path is split until it is shown to fit.** The other way round loses long messages for seconds at every start; the planted bug `mtu-assumed` does so. The price at 1,500 is one round trip of halves.
- **Silence is no verdict.** Only answers to an empty gauge count against a long one, so a partition or an overload does not double the packets when there is least room for them.
- **There are two sizes, and no search.** Two packets are the fewest that any MTU from 1,280 to 1,478 allows.

Our first draft took all messages of a run to have one length. The last may be shorter, and its halves would then have been cut in the wrong places.

## Measured

Four validators, each in a network namespace behind a router, on veth pairs. 1,500 transfers come at once. Each cell is one run, of a debug build but for 0.1.0's.

| path | IPv4 | IPv6 |
|---|---|---|
| 1,500 | paid in 0.1 s | not run |
| own interfaces of 1,280 | 0.5 s | 0.2 s |
| a hop of 1,280 that sends ICMP | 0.2 s | 0.2 s |
| a hop of 1,280 that drops in silence | 0.2 s | 0.3 s |
| the same, on 0.1.0 | not run | 4 paid in 122 s, 136 slots skipped, and `Healthy.` |
| a hop of 576, idle | `NOT healthy.`, with the MTU as the cause | not run |

None of these bursts skipped a slot on the new build. At 1,500, a link under load costs one gauge and its answer in 5 s, and an idle one nothing. Among 1,200 that is 80 datagrams a second in 40,000, by arithmetic.

An upgrade of four from 0.1.0, in turn, at 1,500 paid all 400 transfers after each step, and no validator counted a malformed datagram. Three slots were skipped in the burst just after the last restart, and we did not find out why.

The review's script for a burst failed in two of four runs on a crowded machine, with four slots skipped. It counts from the launch, and where we looked, all four came before the burst: a validator that starts late sits out nine windows.
With one started 2 s late, 0.1.0 at 1,500 skips 0 to 12 slots so.

## What is left

- The pace counts messages, so a validator on a small MTU sends up to twice its 40,000 datagrams a second. We have not run that at scale, and the simulator does not model it.
- A peer that answers no gauge gets halves. So a liar can double the packets, though hardly the bytes, that go to itself.
- Each end judges only what it sends. Where even halves vanish in one direction, the senders say so, and the receiver only falls behind.
