# Sieges and slow events

150,000 seeds had passed on e9ce567. Aimed attacks then found a fork, lost final blocks, and two ways to halt the chain. All figures
here are from the dev profile, on a shared machine with about five runnable threads to each core.

## Why the seeds missed them

- The fork, the lost blocks and one halt need the chain to *keep moving* for most of a minute, on a quorum that the liars or a lost disk
  complete. Random faults were brief, and either left a wide quorum or stopped the chain.
- Liars withheld all their votes of a window or none. The halt needs one notar vote withheld, and every final vote.
- Work was free, so a tick that scanned 72,000 transfers cost nothing.
- No seed had over 128 validators, and 24 already cost many times what the usual five do.

## The measure of work

Seeds must replay, so it cannot be a clock. Only the last was built.

| option | against it |
|---|---|
| the code reports its own loops | the loop that nobody thought of is the one that matters |
| the processor's count of instructions | not exact, and seldom there in a virtual machine |
| bytes allocated | works in any build, but a scan that finds nothing allocates nothing |
| **a call on every branch**, put there by LLVM's sanitizer coverage | needs a build of its own; 500 seeds took 167 s of processor for 103 |

An ordinary seed's slowest event takes about 15,000 steps. The first 100,000 are free, so that such seeds run the same in both builds.
10 ns a step is a choice, not a measurement. With it, the scan of 70,497 unpayable transfers on e9ce567 takes 25 ms, just over the 20 ms between ticks. From then on
every event begins a tick, and seed 415 failed "two seconds". A scan of half that cost would only slow a validator, and pass.

The first piles caught nothing: they raced the transfer that was to empty the account, and often won. Their validator is now paused for a second first.

## Large committees

Drawing 129 validators was not tried. The size from which fan-outs are long is instead a field of `Tuning` that only the simulator sets, as the number of
collectors already was. Seed 4844 then failed "one round", for the run ended while a vote was still within the eight slots that it may wait. Such plans now run that much longer.

## Sieges

A siege costs four or five ordinary seeds. One seed in ten made `0..500` take 103 s of processor for 65. One in twenty, and shorter on the whole, made it 74 for 58, run side by side.

With each fix taken out again, just before 95962f6:

| planted bug | first seed | how many fail by it | check |
|---|---|---|---|
| `own-stake-answers` | 900247 | 2 of 400 sieges | no answer trails a receipt |
| `pinned-cursor` | 900002 | 7 of 600 sieges, two of which also failed without it on 6d33f8c; none of `0..2000` on that commit | two seconds. With that check off, 900002 never finalizes again |
| `recovery-limited`, planted together with the first | 900002, and 603 | 8 of the first 120 sieges, and 4 of `0..1000` | durable first |
| `outbox-scanned`, metered | 890002 | 11 of 16 piles, on 6d33f8c | two seconds |

So the first two take thousands of ordinary seeds, and their patches name a range of sieges, in which none fails without them.
The seeds find the first by the stale answer that follows from it, not by a fork.

## What they found

Both have since been [fixed](long-stretches.md). On 27c1e2c, all of the sieges `900000..901400` pass. The metered build was not run again for the second; [what is left of it](long-stretches.md#what-is-left) is in single events.

**Stake that returned to a long unfinalized chain was not back within two seconds.** Just before 95962f6, 14 of the sieges `900000..901400` failed "two seconds". On 6d33f8c, so did 3294 and 5829 of
`0..6000`. Liars had completed each quorum and withheld their final votes, for as little as 13 s (seed 900108). Whoever returned said that it was voting, for nothing final showed
that it was behind. But it may vote for a block only when it holds all the ancestors, and it learned of them one header to a round trip. In nine such runs on 602ac65 the top of the chain was final 2.4 to 11.7 s
after the healing, but for one that ended first. None was unsafe. With `pinned-cursor` planted, 11 of the 14 passed: the old asks fetched the certificates
before the ready window, which name all those blocks at once.

**A tick's work grew with the unfinalized chain.** Some event took over 100,000 steps after about 130 s without finality. `Blocks::want_only` walked all those blocks on each tick, and
again for each header that was fetched. No seed lasted long enough to fail by it.
