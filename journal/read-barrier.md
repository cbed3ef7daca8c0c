# A read barrier

**The problem.** A node cannot tell from the blocks that reach it whether they are the latest. Followers inferred it from their sources' statuses: the stake heard, the links, an age passed from hop to hop,
and a second look half a second later. [Five fixes in a row](bugs/bug-97-old-balance-at-a-heal.md) each left another way to get an old balance, and three stayed open. A node that woke from a pause just waited 2.5 s.
A client had no way to ask at all: with a cut-off follower first on its list, it paid at height 54 and then read the balance of height 3.

## The options

| option | why not, or why |
|---|---|
| More rules on statuses | Each rests on a time within which a validator should have learnt that it is behind. None is a bound |
| The time in the header | It is proven, but lags for minutes after a stall, and needs the follower's clock to be right |
| A barrier signed by 60% | A client could check it, but each round would cost every peer a signature, and 0.1.0 could not answer. Not built |
| **An unsigned round that begins after the question, as in Raft's ReadIndex** | It reads no clock, and a node that is cut off cannot pass it. The hello of a restart already has a nonce, and its answer names the sender's last vote, so 0.1.0 takes part unchanged |

[The component](../crates/validator/src/barrier/mod.rs) has the argument.

## What an answer means

The first plan was to reuse a restart's rule: take the highest claim, cap it by the certificates, and wait for that slot. We gave that up on paper, without a run.

- A Byzantine validator can always claim the cap, which is the end of the current window. Every barrier would wait up to 1.6 s more. So each answer counts by itself, once the ledger reaches it, and a claim that is too high only fails to count.
  No claim then needs a certificate, and an answer is one small datagram.
- The highest certified slot includes windows that are skipped ahead, so a dead leader would add 2 s or more. Certificates matter only for votes that a validator has lost with its disk, and its fence lies three windows beyond those. So they count less twelve slots.
- Only voters count. Any number of disks may then be old.

**A wrong guess.** The asker's own answer was read once, when the round began. If it did not vote yet and its stake was needed, the round never ended while questions kept coming.
The tests with real nodes passed. In the simulator 98 of 400 seeds failed for it, and none has since: they check 63,259 barriers against the chain.

## What it costs

Rounds begin at least 200 ms apart, or 1 ms for each validator if that is more, and all who wait share one. A round ends as soon as 60% counts. So no crowd draws more than 1,000 hellos a second from a validator, which is 2.5% of its pace.
Among 1,200 that is a sixth of its share of each peer's answers. A follower asks each source every 3 s, so one follower costs a validator at most 400 hellos a second, and a validator that nobody asks sends none.
A barrier there should take 0.5 to 1 s, and up to 1.2 s more beside other askers. **These figures for 1,200 are arithmetic.** To ask the largest stakes first would shorten a round, but would send every validator's hellos to the same few.

Five validators ran on loopback, three of them of 0.1.0, with debug builds for the rest. Four clients asked at random times for 15 s:

| asked at | barriers | median | longest |
|---|---|---|---|
| a validator with no other asker | 39 | 38 ms | 152 ms |
| one that three clients and a follower ask | 32 | 110 ms | 210 ms |
| its follower | 32 | 116 ms | 215 ms |
| a follower three steps away, in a ring | 31 | 107 ms | 340 ms |

That validator was then cut off three times for 12 s, and the last follower restarted meanwhile. It served 0.4 s after each heal, and never from before its start. After a pause of 11.5 s, a validator and a follower each served the tip in 0.18 s, where the wait was 2.5 s.
No barrier was too low, and nobody was banned.

In those runs a round began and ended only on a tick. It now begins with the question, and ends with the answer or block that completes it. Among four validators, 20 barriers each way:

| | median | longest |
|---|---|---|
| on ticks, asked now and then | 36 ms | 62 ms |
| at once, asked now and then | 1.6 ms | 6.9 ms |
| at once, asked back to back | 201 ms | 208 ms |

On a busier machine `tidewater balance` took a median of 19 ms with its barrier, 20 ms in 0.1.0, and 202 ms back to back. The last row is the limit on rounds: peers answer 16 questions a second, and lost votes need some of those. To read many balances, ask for one barrier and pass it as `min_height`.

## Rounds that overlap

In `slow-disks` a healthy validator once passed no barrier for 10.5 s. A round ends only when the slots that its answers name are final, and the next began only then. So a question waited for finality twice, which with syncs of 900 ms can outlast a request's 3 s.
A client that asks again at once finds its own last round in the way. Now the next round begins after a retry's interval, if every peer has been asked, and an answer counts for all earlier rounds. Eight may be open, so a stall draws eight rounds and no more.

| barriers during the slow syncs, on a saturated machine | asked | refused | median | 90th percentile |
|---|---|---|---|---|
| one round at a time; one run | 113 | 2 | 1,070 ms | 2,650 ms |
| overlapping; two runs, the second beside that one | 143, 137 | 0 | 870, 900 ms | 1,290, 1,250 ms |

The 10 s itself did not recur in that control, so this cause is inferred. The two runs also had [a patch of the lab's retries](bugs/bug-94-slow-resending.md); a third without it gave 940 and 1,310 ms.

**What is inherent among 1,200.** The table of calls had 1.2 s for a balance. Its validator holds 99% and asks nobody, yet each round held back the next. Only a round that sends hellos does so now. **That gains a real committee nothing.**
There a read needs a round trip to 60% of the stake, and then the finality of what they have voted for, so 50 ms is out of reach across continents. The hellos leave at 1,600 a second, which adds 0.45 s for 720 equal peers.
Back to back it stays at 1.2 s, which is the limit of one hello to each peer in that time. One barrier and `min_height` avoid that. These are arithmetic, and these were turned down on paper:

| option | gain | against it |
|---|---|---|
| Ask the largest stakes first | 0.18 s, with the profile's stakes | At the start of a stall all would ask the same 32 at once, at the desk that answers for lost votes |
| Let a few rounds come in a burst | A short series of reads, such as the benchmark's nine | None for a steady reader, and several times the peak at each peer |
| Reuse a round for a while, as a lease | All of it | A receipt from that while would be missed |

## Followers

A barrier is unsigned, so a follower needs half of its sources, and counts each once it has reached that height. Rounds are shared for each count of hops: with one queue, a ring would wait for itself.
A follower has its sources wait 10 s and not 3, or one that trails by a few seconds would never count.

**The price.** Health now takes half of the sources, where one was enough, though that one could lie. A follower whose source is cut off stays healthy for up to 10 s, where the source's status used to tell sooner. A client that cares asks for a barrier.
Most stalls pass no barrier, for the blocks that have votes may be final somewhere.

**Hops do not mend [the look-up that goes round](bugs/bug-98-look-up-goes-round.md).** Eight hops in a ring of two still take all four turns of each follower. So a follower says `busy` to a look-up that it is already passing on.
Two clients that ask for the same old transfer at once pay for that with a retry.
