# Blocks that the machines can carry

This throttle has since been replaced: see [flow control](flow-control.md).

**The problem.** With too little processor or network the chain collapsed. A late block is skipped, its transfers make the
next one larger, and that is later still ([real machines](scale-real-machines.md)). Offered twice what it could carry, it
made a third of that final, and broke the two-second promise in half of its slots. The only guard was an eighth-size block
after 2.2 s with nothing final. The first success then brought full blocks back.

**What we did.** Every validator timed every block from its closing to its
certificate, and when it led, it sized its blocks by that. Nothing was sent for it, and nobody's word was taken.

## Measured

16 real validators and their clients, confined to a few threads of a quiet AMD machine without AVX-512. The versions ran side by
side on different threads, once each. They were one program, with switches, a little before 72fbef0. The machine was
full, so the load generator was up to 170 ms late in the first case, and 11 to 22 ms in the second: take the latencies as void.

| | | final a second | honest slots skipped | slots over 2 s |
|---|---|---|---|---|
| `bench-overload`, 10 threads | before | 3,470 | 68% | 76 of 152 |
| | smaller blocks | 10,979 | 0 | 0 of 113 |
| | **and a shorter queue** | **11,088** | 0 | 0 of 118 |
| the same, 8 threads | before | 2,076 | 70% | 113 of 152 |
| | smaller blocks | 6,123 | 8% | 4 of 114 |
| | **and a shorter queue** | **7,868** | 0 | 0 of 116 |
| | that, late only after 600 ms | 7,804 | 0 | 0 of 107 |
| `partitions`, 6 threads | before, twice | 2,639; 2,528 | 25%; 39% | 40 of 224; 149 of 272 |
| | smaller blocks | 4,502 | 14% | 0 of 166 |
| | **and a shorter queue**, twice | **5,012; 4,494** | 16%; 16% | 0 of 164; **1** of 171 |

The shorter queue makes a leader report congestion at twice its limit. It checks every transfer that it takes, and those
left at the end of its window were checked in vain. With 600 ms the throughput was the same, and the slowest certificate took
1,590 ms against 985.

**What it costs a healthy chain.** Nothing, in `forecast`: 66,000/s, the same with 30% crashed, and 48,000/s with 3% loss
gave the very same blocks with it and without. A chain whose certificates take over 400 ms is already missing its cadence.

**What liars can do with it.** Those of `bench-liars` did nothing: in `forecast`, at 20,000/s over 16 even seeds, the mean p99 was
1,850 ms without and 1,807 with. On 16 threads, near the machine's limit, one run of seed 2 gave 3,360 without and 3,748
with. A liar that aims at it makes four large blocks late. A test tries such windows: at worst full blocks are halved, and
two honest blocks undo it. No such liar has been run on a chain.

## What went wrong on the way

- We first timed a block from when its last slice was heard of. On thin links that changed nothing: the slice had waited in the
  leader's own queue, so a late block looked prompt. It now counts as closed when the cadence and ParentReady allowed.
  In `forecast`, 16,000/s on 70 Mbit/s links then went from 96 slots over 2 s to none (means of three and four seeds).
- [Echoes](lost-slices.md) took a queued slice for a lost one, and doubled the upload of a leader whose link was already full.
  In `forecast`, 20 validators at 5,000/s on 28 Mbit/s had a p99 of 985 ms before echoes, and 9,753 with them. The wait now
  follows how late echoes are (1eba2d7), which gave 1,050. That was not tried on real machines.
- Smaller blocks did nothing about forwarded transfers. Each new leader was sent two full blocks' worth at once, and all of it
  again when its answers were late. In that forecast on 18, 21 and 24 Mbit/s, four seeds each, 8 runs of 12 collapsed for good,
  with some two million transfers sent again. The forwarders' credit now follows the limit too. Then at most 143,000 were, and
  one run left 6% unanswered.

## Where it ends

Among 1,200 validators this was not enough. [What was added](shared-machines.md) changed how the limit grows, and how a backlog is met.

On those thin links honest leaders still lost up to 20 windows in a run. And no limit is below 1,000 transfers, so the machines must
carry 2,500 a second.

**It takes wires that have just become slow for overload.** `bad-links` adds 300 ms to the links of 30% of the stake, and then loses
datagrams. Blocks are late whatever their size, and the throttle needs 64 blocks to learn that. At only 5,000/s it cut 61 blocks,
and p99 was 8.2 s where it had been 2.2. A later run cut 74, and had a p99 of 2.3 s. So it costs only sometimes. That is not fixed. A higher floor would cure it, and bring back slots over
two seconds on slow machines. The thing to try is to stop shrinking when a smaller block was no sooner.
