# What a datagram costs

**The problem.** Among 1,200 real validators, the two threads of the links took 3.6 µs for each transfer. In a later run they took 12.7 µs for each datagram received, and 7.4 for each one sent.
At 48,000 transfers/s a validator handles about 6,700 a second each way, nearly each with another peer.

**The result.** The links cost 14% less, which is 0.014 cores, or 0.3 µs a transfer. That is far from halving them. Most of the rest needs fewer datagrams, or a longer wait.

## How it was measured

`crates/net/examples/full_load` sent pieces in runs of four, and woke no thread with what it received. It took 3 µs a message. It now sends them alone, at the real rates, to a thread that stands in for the core, and takes 6 to 8 µs.
That stand-in does no work, and no piece is hashed. All figures are from four cores of a shared EPYC virtual machine, over loopback. **None is from a real network card, or from 1,200 validators.**

One build varies by a tenth and more from run to run, which would hide every change here. So seven variants ran side by side, four or five times, and began in a different order each time.
They meet the same noise, and their ratios then repeat to within about 2%. Times are milliseconds of processor a second, and are the means of those rounds.

| each change by itself | receiving | core | sending |
|---|---|---|---|
| before | 37.9 | 7.4 | 42.0 |
| **A.** A session holds its keys, where `snow` had each in a box | 37.0 | 7.2 | 41.5 |
| A and **B.** No control messages: `quinn-udp` asks for three with each datagram, and we read none | 35.2 | 7.3 | 41.1 |
| A and **C.** Prefetch a link two datagrams ahead, and its session one ahead | 34.2 | 7.1 | 37.7 |
| A and **D.** Read the socket first, and poll only if it is empty | 35.7 | 7.3 | 41.0 |
| A to D, in a second series, where the build before took 39.2, 7.3 and 44.1 | 33.1 | 7.1 | 39.8 |
| those and **E.** Read up to 64 datagrams before waking the core, and not 16 | 32.2 | 6.4 | 39.1 |

All five were kept. A exists for C, which has one `unsafe` line and does nothing except on x86-64. A test holds A's bytes to those of `snow`'s own transport.

| alone and alternately, three runs each | receiving | core | sending | a piece's median wait until the core has it |
|---|---|---|---|---|
| before | 45.1; 47.5; 43.6 | 8.9; 8.9; 8.6 | 42.9; 45.2; 41.3 | 1.31 ms |
| after | 36.8; 38.1; 37.8 | 8.2; 8.2; 8.1 | 37.0; 38.8; 37.8 | 1.40 ms |

So a message waits 0.09 ms longer on each link, or 0.03 with six validators on the four cores. The median piece of a fan-out that is not paced reaches its peer 0.25 ms sooner.
The receiver's calls on the socket fell from 1,225 a second to 683. Sending still takes one for each datagram.

## The roofline

| µs a datagram | the bare system call, with warm caches | AES-GCM (arithmetic) | wake-ups, one in 2 ms for each thread (arithmetic) | roofline | before | after |
|---|---|---|---|---|---|---|
| received, with the core's wake-up | 0.5 to 0.6, sixteen at once | 0.2 | 2.5 | 3.3 | 8.1 | 6.8 |
| sent | 2.8 to 3.3 | 0.2 | | 3.3 | 6.3 | 5.5 |

A wake-up takes about 20 µs here, even of a thread that does next to nothing. The profile of what remains is flat, and looks like cache misses: the kernel's buffers were written on another core, and the thread has just slept.
On loopback a send also pays for the peer's half of the kernel's work.

## What failed

- **A wrong guess** was that each piece wakes two threads. The receiver's pause of 2 ms already made that one in fifteen. The sender's pacing, which the example leaves off, wakes it once for each 100 datagrams (arithmetic).
- **E at first made things worse:** 38.3 against 37.0, with 622 wake-ups against 558. The rule for pausing still took 16 datagrams for a sign that more were waiting.
- **Prefetching all the links of a batch, and then all their sessions,** was no better than C: 32.8 against 33.1.
- **Another pause.** At 4 ms receiving and the core take 32.2 together, against 38.6, but a message waits 1.0 ms longer. A payment crosses about six links, so that is 6 ms for 0.006 cores.
  At 1 ms they take 51.3, against 40.2, and a message waits 0.65 ms less. So about 4 ms of a payment can be bought for 0.011 cores, once processors are not the limit.
- **The receiving thread takes the core's turn while the core sleeps.** In the example that took 29.5, against 40.2 for both threads. So we built it: see the commit "Try letting the receiving thread take the core's turns".
  Sixteen real validators at 1,000 transfers/s ran alternately with it and without. The core's wake-ups fell from 618 a second to 280. But both threads together took 37.4, 41.0 and 39.8, against 40.1, 42.4 and 43.5.
  That is 2% of such a validator: what a wake-up costs a real core is presumably its cold caches, which are as cold on the other thread. For that, any long step of the machine would leave the socket unread and probes unanswered. It was taken out.

**Not built: waking the core only for the piece that completes a slice.** It could save only a part of what the last experiment did, for 700 votes, words and pings a second wake the core anyway. The inbox would also have to count pieces as Rotor does.

## A quiet validator

Among 32 at 1,000 transfers/s, before these changes, a validator took 0.09 cores besides the lab's own threads.

| | core | checkers | receiving | votes | http | workers | sending | archive, disk, anchor, names |
|---|---|---|---|---|---|---|---|---|
| ms a second | 23.6 | 15.7 | 14.2 | 14.2 | 8.6 | 5.2 | 3.4 | 4.2 |
| wake-ups a second | 598 | 46 | 643 | 35 | 104 | 47 | 176 | 70 |

No timer is worth removing: `anchor` and `names` tick ten times a second each, for 0.0004 cores together. The links are a fifth of the whole, so no work on them can halve it.

## One flood failed on four cores

`moves` passed with these changes, though its times were void. `floods` failed its one run: a slot took 2,038 ms to become final, and the flooded region's p99 was 3,258 ms, where 3,000 is allowed. Nothing was lost or wrong.
A build without these changes, and without some others, passed its one run with 1,569 ms for the slowest slot. Seven validators and the flooders shared four cores of a busy machine. The cause has not been found, and may be these changes.

The same seed then ran once on twelve cores, and passed: 1,103 ms for the slowest slot, and a p99 of 2,245 ms. Its validators alone used 7.3 cores, so four had been far too few. That explains a miss, but does not compare the two builds on starved cores.
