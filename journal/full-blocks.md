# What a full block costs

**The problem.** With 66,000 transfers/s offered, each of 16 validators used 1.40 cores. The aim is 1.25.

**Where it went.** `perf`, on a shared, busy 32-core Xeon with AVX-512. The machine had no room for the real case, so 16
validators ran with 1,200 ms slots and 22,000/s offered: the same full blocks, a third as often. Cores a validator, times
three. That overstates the kernel, since wake-ups do not thin out with the blocks.

| | before | after |
|---|---:|---:|
| transfers' signatures | 0.89 | 0.79 |
| the kernel, mostly wake-ups | 0.23 | 0.18 |
| the allocator | 0.07 | 0.05 |
| SHA-256 | 0.06 | 0.07 |
| copies | 0.04 | 0.04 |
| all else: the ledger, coding, links, JSON | 0.28 | 0.28 |

One profile each, so the small rows are noise. Even on an idle machine, one check of each of 60,000 signatures is 0.6
cores. The lab's own shaping of links runs in each validator's process and is counted too, at about 0.05.

## What was changed

- **A signature is checked once.** It was checked at the API, again for each retry after "busy", again by each leader that
  it was forwarded to, and again in the block. Now a validator remembers the Merkle leaf of each transfer that passed at
  its API or as leader. The leaf covers all 160 bytes, so only the very same bytes are excused. The table is keyed by the
  start of the signature, so the transfers never seen before cost no hashing. With five validators at the full rate, where
  each sees more of the transfers early, signatures fell from 1.02 cores to 0.79.
- **The API gathers for 10 ms, not 2, while it is answering "busy".** Transfers then queue for seconds anyway. Batches fill
  the verifier's eight lanes, and wake the core less often. This was not measured by itself.
- **mimalloc.** Alone, on a quiet AMD EPYC without AVX-512, at 1,000 ms slots and 29,000/s offered: 0.94, 0.95 and 0.96 cores without it, and 0.93, 0.94 and
  0.94 with it, alternately. It costs 12% more memory at load, and 6 MB when idle. It is a close call.

Together, in cores a validator, before (4be5e8c or a little earlier) and after (69c47b0):

| case | before | after |
|---|---|---|
| the busy Xeon, 1,200 ms slots, 22,000/s offered, 42 s | 0.55, 0.58 | 0.49 |
| the quiet EPYC, 1,000 ms slots, 29,000/s offered, 24 s, alternately | 1.13, 1.03, 1.03 | 0.96, 0.91, 0.95 |

That is 13% and 8% less. The aim needs 11%. Only `scenarios/bench-full-blocks.toml` on an idle machine can decide it.

## What failed

- **mimalloc as it comes** asks for huge pages. In this virtual machine a fresh page is slow to touch, and in one profile a fifth of the
  processor went to clearing them. In both runs validators stalled, honest slots were skipped, and slots took over 2 s. The
  machine was busy, but the C library's allocator never did that there. The feature `no_thp` cured it.
- **A wrong guess.** The first profile put 9% in the kernel's allocation of pages, most of it for the log's cache, and we
  planned to drop synced pages. In the next runs it was 0.3%. The virtual machine had been touching its memory for the
  first time.
- **Compiler flags for the verifier.** Three tunings, `target-cpu`, more inlining and two schedulers all gave 9.3 to 9.6 µs a
  signature at best, as the default does.
- **Keeping decoded keys** was not built. The library reports a gain of 10% on a hit, and the 4,096 busiest senders send a
  ninth of the transfers.

## Heavy senders wait

In a long overload, the busiest senders' transfers could wait until they expired. That is the fair queue at work. There are no
fees, so senders take turns, and the whole shortfall falls on those who send most. At 66,000/s offered and 60,000 taken,
an equal share works out at 0.43 transfers a second. About 9,600 of the million senders offer more, and the busiest offers
105. Everyone else can be served in full. That is arithmetic, not a measurement. "Expired" is definitive, so the sender can safely sign again.

We first left it so. But then the surge failed its own limits on two seeds of three (81b4696: 156 and 10 transfers expired),
where the baseline had passed. And the busiest sender is likely to be an exchange. So one place in eight now goes to the
longest queue. A spammer can take that eighth and no more. The seed that had lost 156 then lost none.

A fixed limit on one sender's pending transfers would say "busy" at once, and not "expired" a minute later. But it would also
throttle an exchange whose one account is the only load, so there is none.

## Some validators' clients waited too

The first runs on the quiet Xeon (77304df, 66,000/s) failed: 900 to 2,100 transfers had no answer 30 s after the load had
ended, and the baseline had none. Nearly all were in one region, whose clients were still working off a backlog of their own
while blocks were a fifth full.

A congested validator held three times what blocks had lately taken from it. That rule feeds on itself: one whose transfers wait
longer than three blocks gets less room, and so less into the next block. We take the baseline to have been saved by its
1.6 million lost forwards, which shuffled the queue. Now half of the room is an equal share.

| seed 1 | p50 | p99 | without a receipt | of those, without any answer |
|---|---|---|---|---|
| room by recent throughput alone | 941 ms | 35.5 s | 12,933 | 921 |
| with an equal share | 1,341 ms | 26.9 s | 556 | 0 |

The median pays, for the backlog is now four blocks and not three.
