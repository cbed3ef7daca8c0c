# Checking 1,200 votes

**The problem.** A slot brings 2,400 votes. One BLS check takes about a millisecond, and a slot lasts 400.

**The choice.** Count a vote on the word of its link. Check only when a certificate is within reach: sum, verify once,
and search on failure. A good slot then costs two checks, at 60% and at 80%. The second covers only the new votes.

## First: bisection

The open question was what to do when a sum fails. `cargo bench -p tidewater-votor` feeds 50 slots of real votes to one
`Votor`, on one core of a shared, busy 32-core Xeon. 228 validators (19%) may send bad signatures. The two other options
were edits of a line or two in `Sieve::sift`, and were not committed. Mean time for a slot, and the worst slot:

| who lies | bisect; do not test a half known to fail (chosen then; 3504033) | bisect; test both halves | check each one (10 slots) |
|---|---|---|---|
| nobody | 5.9 ms, 6.5 ms | 6.1 ms, 8.3 ms | 5.7 ms, 5.8 ms |
| all 228, always | 30 ms, 1.2 s | 34 ms, 1.4 s | 205 ms, 1.3 s |
| one more each slot | 23 ms, 41 ms | 28 ms, 50 ms | 583 ms, 1.0 s |
| two more each slot | 38 ms, 65 ms | 47 ms, 84 ms | 913 ms, 1.0 s |
| five more each slot | 69 ms, 106 ms | 86 ms, 128 ms | 1.0 s, 1.0 s |

Of the 5.9 ms, 4.5 are in checks. The rest is counting: about 0.6 µs a vote.

The aims were 10 ms for a good slot, and 40 ms on average under attack. Bisection missed the second when five liars came
out each slot. And when all 228 lied at once, one job held the thread for votes for 1.2 s.

## Then: defects

A failed check says more than "no". Its *defect*, the quotient of the two sides of the pairing equation, is the product
of the defects of its signatures. `chain/src/bad_votes.rs` uses that twice, with blst's operations:

- The second half's defect is the whole's divided by the first's. A halving costs one pairing, not one or two.
- Weight each signature by its number. If only one is bad, the weighted defect is the plain one to the power of that
  number, which some 80 multiplications find. So halving stops as soon as a culprit is alone in its group. The idea is
  Law and Matt's, in "Finding invalid signatures in pairing-based batches" (2007).

The search only names culprits. What is left is verified as any sum is, so no certificate rests on this arithmetic.

A check also stops at 16 culprits now. The rest is cut into groups of 48, which run as jobs of their own, four at a time,
on the threads for blocks. A liar caught by one job is taken out of every group that still waits, in any slot.

The same benchmark, on one thread of a quiet AMD EPYC. The two commits ran alternately, three times each, and this is the
median run. Mean time for a slot, and the worst slot:

| who lies | bisection (3504033) | defects | its longest job |
|---|---|---|---|
| nobody | 6.2 ms, 8.1 ms | 6.2 ms, 7.6 ms | 4 ms |
| all 228, always | 32 ms, 1.3 s | 22 ms, 0.8 s | 71 ms |
| one more each slot | 24 ms, 43 ms | 16 ms, 26 ms | 21 ms |
| two more each slot | 41 ms, 70 ms | 23 ms, 34 ms | 28 ms |
| five more each slot | 75 ms, 113 ms | **37 ms**, 54 ms | 38 ms |

The last row's means ranged from 35.0 to 36.9 ms. On the busy Xeon two runs gave 33.7 and 40.3. There, quotients without
weights (`MIN_GUESSED` above the committee's size) gave 58 ms, and were as good when all 228 lied.

**What the means hide.**

- The first slot in which all 228 lie still costs 0.8 s of processor time: about three pairings a liar. We know no way
  to tell one bad signature in five from the rest for much less. The benchmark runs the searches one after another. A
  validator runs four at a time, which was not timed.
- The benchmark's liars send a wrong point of the group. Liars that send malformed points, points outside the subgroup
  and offsets that cancel, all at once, make a check fail twice and fall to the searches. That is tested, and not timed.
- Each liar is caught once in a run of the process. A restart forgets them.

Two ideas were not built. Checking voters that were good before first gains nothing, for these liars were good before
too. Dropping a bad group without finding its culprit loses the one-round certificate, which with 19% lying needs nearly
every honest vote.

## Traps

- Two bad signatures can cancel. So a sum that verified is kept whole, even if one of its signers is caught later.
- Two good keys can cancel too, and their sum is refused. So a refused sum blames nobody. Only a defect does, and
  theirs is one. Groups that each verified can also add up to the identity. `join` sees that without a pairing, since
  only the identity is its own double, and leaves a group out.
- Two liars that add the same offset make the weights point at the voter midway between them. So a guess is tested.
- A pairing cannot see whether a point is outside the subgroup. Those are found first, by halving with the subgroup test.
- Checking only the first copy of a certificate would let a forgery censor the real one. Checking every copy wastes a
  pairing for each peer. So copies wait behind the one being checked, and a forger gets one check, ever.
