# What was only suspected of disks and the archive

The first testers of the archive, of hosts and of remaking left these without a proof.

| the suspicion | how it was looked into | the verdict |
|---|---|---|
| 19% lying and 2% down stop all dropping, and the alert misses a chain that has never dropped | its test was run, and the alert read | Real, and [still open](bugs/bug-33-disks-fill.md#what-stays-open). The alert is mended. |
| Eight questions of one client make old blocks `busy` for all others | its tests were run | Mended with [35](bugs/bug-35-old-receipt-flood.md). |
| A failed read spoils a share as it is written again | its test was run | Mended with [9](bugs/bug-09-spoilt-share.md). |
| No cell is read back before a validator vouches for it | read | True. It is read by the scrub, and after each start. Until then it is [the open issue of a cell that rots](bugs/bug-03-disks-in-turn.md#what-stays-open). |
| A block that was left behind, of a volume that is lost, stops dropping | run, in simulated time | Real, and [open](bugs/bug-65-dropping-stops.md#what-stays-open). |
| A roll call can take longer than a volume lasts | run, in simulated time | Real, and [mended](bugs/bug-65-dropping-stops.md#volumes-that-come-faster-than-a-roll-is-called). |
| `/v1/evidence` has no share of the line | read | Mended with [45](bugs/bug-45-small-ones-of-the-node.md). |
| A follower's index can take too many descriptors | run, on the index alone | Real, and [mended](bugs/bug-66-greedy-index.md). |
| A disk that hangs for a minute at full load stops its validator | read | True, and [meant](../docs/design/node.md): the writes that wait must have a bound. |
| The simulator does not tell a validator that it is remaking | read | It does now. Still no run has an idle chain on a thin line. |
| Jitter keeps remaking at its least pace | read | True, and [documented](../docs/design/archive.md#scrubbing-and-remaking). |
| Readers of old blocks slow a chain on thin lines | run, on real processes | Real, and open: see below. |

## Readers of old blocks on thin lines

Five validators had 58 MB of old blocks, and carried 2,000 transfers a second, which takes 4 Mbit/s. *A few* readers are the check's side client, which asks each validator for about one old block a second.
*Many* are eight more connections to each, which ask without pause. Each row is one run, on a busy machine.

| uplinks | readers | p99 | slots skipped | blocks final in one round |
|---|---|---|---|---|
| 30 Mbit/s | a few, but nothing has been dropped | 793 ms | none | all |
| no limit | many | 806 ms | none | all |
| 30 Mbit/s | a few | 1,215 ms | none | 99.1% |
| 30 Mbit/s | many | 1,861 ms, and 1,414 in a second run | 0.4%, and 0.8% | 98.0%, and 98.8% |
| 30 Mbit/s, with the attempt below | many | 954 ms | none | all |

No slot took over 2 s. But on the thin lines some old blocks were `busy` or `unavailable` for up to 18 s with a few readers, and 40 s with many, who shared the side client's address.

**Cause.** A validator serves its peers 16 MB/s, or 128 Mbit/s, until it is short of room. By then live blocks have been lost or late. The guide left that out of what a line must carry, and now lists it.

**The attempt** served an eighth from the first sign of a queue. That spared the chain, and not the readers. But jitter looks like a queue, and so do a remaker's own bursts. So it could slow remaking on good lines,
and [that pace decides whether blocks are lost](bugs/bug-03-disks-in-turn.md). We did not measure that, and did not keep it. `old_blocks_give_way_at_the_first_sign_of_a_queue` is expected to fail, and passes with the attempt.

## Details of the design as built

A disk that is away for a moment fails a read just as a bad sector does, so a failed read never costs the bytes. A start retries for 10 s, and then does without the page, but cuts off only a tail that the anchor shows was never synced.
Until its next fence, it keeps its earlier checkpoints and all of the log.
If the end of the log is unreadable, the log goes on 4 MiB further, at a frame of kind 3, and does not vouch for our votes until that end can be read. In these cases the start fails, because it could go on only by giving up what may be sound:
