# Votes through collectors

**The problem.** On real machines, 1,200 validators ran short of datagrams a second, not of bytes or processor. Votes alone
were 31,000 a second each way through a machine with five validators, before any load
([the run](scale-real-machines.md)). Each validator sends two votes a slot to 1,199 others.

## Options

- **Bundling** a final vote with the next slot's notar vote. That saves half at most, and delays the two-round path by a
  slot, just when it is needed. Not built.
- **Partial sums by region**, passed on to all. Each sum needs a pairing at every receiver, an aggregator must guess how long
  to wait, and sums that overlap cannot be added. Not built.
- **Collectors.** A vote goes to a few dozen validators. Each makes whole certificates, as every validator did before, and
  sends them to all. A receiver checks one and drops the copies. Built (805de11).

The collectors are the leaders of the next 48 windows. That needs no new draw, and it keeps what all-to-all votes gave
for free: a leader knows which relays are alive, for it has been hearing from everyone. The others learn that 60% are
alive from the signers of new certificates. [The rules](../docs/design/protocol.md#collectors) say when a vote goes to all after all.

## Measured

All simulated (`tidewater-lab forecast`, five continents, 1 Gbit/s), one seed each. Times are from submit to final, in ms.
Upload is the mean validator's, for votes and certificates. [Real machines](scale-real-machines.md) have their own comparison.

| validators | case | all to all: p50 / p99 | upload | collectors: p50 / p99 | upload |
|---|---|---|---|---|---|
| 1,200 | 1,000/s for 8 s | 486 / 769 | 10.6 Mbit/s | 491 / 783 | 1.6 Mbit/s |
| 300 | 200/s for 40 s | 449 / 729 | 2.7 | 457 / 728 | 1.0 |
| 300 | 19% crash | 505 / 781 | 2.2 | 514 / 788 | 0.8 |
| 300 | 38% crash | 627 / 974 | 1.8 | 636 / 984 | 1.5 |
| 300 | 19% lie in a mix of ways | 473 / 1,596 | | 477 / 1,311 | |
| 300 | 19% equivocate, 20% crash, seed 3 | 495 / 1,164 | | 502 / 1,183 | |
| 300 | the same, seed 5 | 509 / 2,170 | | 519 / 2,351 | |
| 300 | 19% withhold, 20% crash | 622 / 2,425 | | 595 / 1,712 | |
| 300 | 19% equivocate and echo votes (`fork`) | 483 / 1,156 | | 533 / 1,470 | |

The mixed and withholding liars draw their lies as they go, so those rows differ by luck as well.

On links with room to spare, collectors cost 5 to 10 ms: a hop within the region, and a second pairing. They cost more when a
leader equivocates. So small committees keep sending to all, and `vote_collectors = 0` does the same in a large one.

| collectors, among 300; two seeds | 12 | 24 | 48 | 96 |
|---|---|---|---|---|
| p99 | 739, 742 | 734, 733 | 728, 736 | 729, 732 |
| upload, Mbit/s | 0.4 | 0.6 | 1.1 | 1.9 |

24 would do here. We took 48 because a region with 7% of the stake then has a collector of its own 97% of the time, not 82%,
and because the restart rule leans on peers that hold a validator's votes.

## What we got wrong

- **A timer alone was too slow for a split round.** Nobody but the collectors saw the split, so each equivocation waited out
  660 ms: `fork` had a p99 of 2,291. We guessed that skip votes would be the sign. Acting on them changed nothing, for a clean
  split has none. Now collectors that see the split send their own votes to all, and that is the alarm.
- **"Final" was not enough to stop caring about a vote.** Lying collectors could then keep a one-round certificate from
  forming. The price of the fix is the row with 38% down, where little is saved.
- **A validator that had the one-round certificate kept its vote to itself,** and another was left one vote short (seed
  1001163). One that lacks the certificate now asks for it.
- The new seeds also found three older faults, which all-to-all votes had made rare: a leader that missed one skip
  certificate did not ask for it (1001751), a long run of missing certificates came at only 75 slots a second (1006632,
  1007157), and a leader that could not get its only ready parent did not ask whether there was another (320).

Later, a notar vote in a slot that is already final [stopped going to all](shared-machines.md) in large committees. Among 300 simulated
validators with 25% crashed, 10,979 votes had gone to all in 30 s, and then none did. p99 was 1,074 ms and 1,031; with 35% crashed, 1,104 and 1,127.
That made the promise of one round rest on 96 leaders, who are known in advance. The audit pointed it out. So the vote goes to all after all if they make nothing of it,
and with a quarter crashed that saving is gone again.

Simulator seed 1038040 left one validator without a one-round certificate for a second. Gossip missed it, it twice drew the same two useless peers to ask, and when a descendant
made the block final it waited again before asking. It now asks at once in that case, and three other peers each time. The seed takes another path since, so its passing proves nothing.

## Late votes leave together

With exactly 80% voting, one slow validator delays the one-round certificate. Then everyone sent its notar vote to 96 leaders and then to all, in every slot, which made more validators
slow. Among 200 real validators on 22 threads, that kept itself going for up to ten seconds after a fifth of the stake returned, and 4,906 votes went to all in one run.

Nothing waits for such a vote, for its slot is final, and peers count it for sixteen slots. So it now waits five to eight slots, and goes to all in one datagram with the
others. The second collectors are gone; they are last in bc94fbc. Among 300 simulated validators with 25% crashed, votes took 1.21 Mbit/s a validator where they had taken 1.78, and p99 stayed
at 1,097 ms. On real processes (19 threads, alternately, twice) the slowest outcome was 1,148 and 670 ms against 1,207 and 931, but the machine was faster then, and neither side tipped over.
Drawn seeds have too few validators to reach this rule. The audit found that nothing tested it, so `late_votes.rs` now does.
