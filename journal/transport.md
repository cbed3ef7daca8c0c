# The transport: Noise over UDP, or QUIC datagrams

## The problem

A validator talks to 1,199 others. At full load it sends and receives 17,000 pieces and 6,000 votes a second.
That is only about nine small sends a second on each link, so nothing is amortised over a connection.
The link must name the sender, for votes are counted before their signatures are checked.

## What ran

`crates/net/examples/full_load`, on a shared, busy 32-core Xeon virtual machine, over loopback. One process is
the validator measured. Another plays 1,199 peers, each with a socket and a session of its own. For 10 s both
directions carry votes (150 bytes) and pieces (1,400 bytes, in runs of 4). Each slot the validator also sends one
peer a burst of 64 pieces, as a leader does to a large relay. Latency is from the call to send to arrival.

The QUIC side is commit `99b52fa` (quinn 0.11, two threads like ours). It was favoured: the MTU was known, and only
one side showed a certificate. *Tuned* starts with a 16 MB congestion window and asks for rarer acknowledgements.

Ranges are over three alternating runs. Tuned has two: one failed to start, on a port clash in the harness.

| | Noise | QUIC | QUIC, tuned |
|---|---|---|---|
| cores | 0.12 to 0.15 | 0.47 to 0.61 | 0.51 to 0.59 |
| CPU a message, sent or received | 2.5 to 3.2 µs | 10.1 to 13.0 | 11.0 to 12.6 |
| memory a peer | 2.3 to 2.9 KiB | 52 | 52 |
| datagrams sent beyond the messages | none | 35% | 30% |
| CPU to link to all | 0.41 to 0.46 s | 1.4 to 1.5 | 1.6 to 1.7 |
| vote to all, p99 | 4.7 to 6.9 ms | 15 to 21 | 12 to 17 |
| pieces to all, p99 | 8.7 to 11.6 ms | 16 to 20 | 16 to 22 |
| burst, p99 | 6.7 to 9.6 ms | 82 to 144 | **4.0 to 4.2** |
| burst with 50 ms of delay each way, p50 / p99 | 52 / 64 ms | 255 / 422 | 51 / 59 |

The last row is one run each, through a delaying relay (same commit); the Noise run was on a busier machine.
No run lost a message. Memory was the growth of the peak, which can start from the launcher's;
read as resident memory in one later run, Noise took 2.8 KiB a peer.

## The choice

Noise. It takes a quarter of the processor and a twentieth of the memory. With 1,200 validators on one machine,
QUIC's connections alone would need about 75 GB. As it comes, QUIC makes a burst wait two round trips for its
congestion window. Tuning cures that by giving up congestion control, which was its main attraction.

What we give up: tuned QUIC wins on bursts, presumably because ours wait their turn behind a fan-out of the same
priority. And the rules for restarts are ours to get right (`docs/design/links.md`). A property test loses, delays and
replays datagrams and restarts both ends; 15,000 cases of it passed.

WireGuard refuses a replayed hello by its timestamp. We have no clock to trust, so a contested hello is challenged.

## Other figures, same machine

- A forged hello is refused in 0.2 µs, the socket not counted. A real handshake costs about 0.35 ms a side.
- 300 processes started together were all linked in 3.5 s, for 0.22 s of CPU and 3.3 MB each. They averaged 378
  handshakes for 299 peers, because of simultaneous opens. Idle, they sent nothing. 1,200 were not tried.
- A validator whose 1,199 peers are all down spends 1.6% of a core on hellos.
- `sendmmsg` for a vote's fan-out, in a small C program: 1.53 to 1.60 ms for 1,200 datagrams, against 1.65 to 1.73
  with `sendmsg`. A tenth of a millisecond did not pay for a second way to send.

## A wrong turn

The first harness gave each Noise peer a thread, while the QUIC peers shared eight. Noise then seemed to take
0.28 cores and to lose on latency (votes p99 22 ms, against 9 to 19). On loopback the sender pays for waking the
receiver, so we were measuring 1,199 wake-ups. With eight threads on both sides the order reversed.

## A copy of the key

A settled link had no timer and ignored sessions that it did not hold. So once a copy of a validator's key had shaken hands
with a peer, the peer sent on the copy's session for ever, and the original was deaf to it. The peer could notice data on its
previous session, which is authenticated, but after two lives of the copy it no longer holds that one. Heartbeats would cost
1,199 datagrams a beat, always. So an unknown session, forged or not, starts the usual probing, at most once a second. In
`tests/links.rs` the link mends within 5 s of simulated time, for either end and after one life or two.
