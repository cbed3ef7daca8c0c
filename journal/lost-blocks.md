# A certified block that nobody holds

**The problem.** Simulator seed 1025428 stalled for good. `SafeToNotar` needs notar votes from only 20% of the stake, so a
block had a notar-fallback certificate when its few holders died. It was the only ready parent, and no leader could build
on it. Every later window was skipped. The way round is a skip certificate in that block's slot, and that lacked the
vote of a validator that had been away.

## What was tried

The aimed tests are `lost_blocks_are_passed_…` in `testing/sim/src/tests.rs`. A validator with 20% is the only holder of
its blocks, and dies at the healing. The skip certificate needs another, with 25%, which was away meanwhile. Each case has four
seeds. No drawn seed of 150,000 had reached the second or third.

| | cut off for 4 s | for 59 s, over 128 slots | restarted, and past its fence |
|---|---|---|---|
| A: in a stall, time out the slots that have passed (4218cef) | passes | **stalls** | not run |
| B: also keep those slots' votes, and ask for them (a156e28) | passes | passes | **stalls** |
| **C: vote for a block that we lack only after 40% have** | passes | passes | passes |

A reached back 64 slots, for older votes are dropped. B kept the votes of every window with an unsettled slot, up to 128
slots. But a validator never votes before its fence, so no amount of keeping brings that vote back.

C does not let the block be certified. The chain then waits in that very slot, where everything that ends an ordinary
stall applies: votes are sent again, and a validator that has restarted resumes from its log. C is one condition in
`rules.rs`, and A and B were removed.

**Wrong guesses.** We took the missing vote for the bug twice. The bug was the certificate. We also expected C to be too slow,
and built B first for that reason.

## What C costs

A fetch comes before the fallback vote when a block has 20 to 40% of the votes and under 40% voted to skip. With 40% for
skipping, the skip certificate does not wait for it. So it takes over a fifth of the stake silent, or an equivocating leader.

`forecast` of `bench-liars` (16 validators, 20,000/s, 19% lying and 20% crashed), seeds 1 to 40, in simulated time:

| | p50: mean over seeds | p99: mean | p99: worst | slowest certificate |
|---|---|---|---|---|
| B | 553 ms | 1,760 | 3,211 | 1,248 |
| C | 553 | 1,721 | 3,211 | 1,248 |

None of those liars aims at C. One that hands a full block to a third of the stake at the last moment adds a whole fetch to
its slot. By our estimate, with round trips of 300 ms, that comes near the two seconds. It has not been measured.

The model check's four quick sizes reach as many states as before, and none is stuck, though `Stuck` hands no block to anyone.
