# Checking 1,200 votes

**The problem.** A slot brings 2,400 votes. One BLS check takes about a millisecond, and a slot lasts 400.

**The choice.** Count a vote on the word of its link. Check only when a certificate is within reach: sum, verify once,
and bisect on failure. A good slot then costs two checks, at 60% and at 80%. The second covers only the new votes.

The open question was what to do when a sum fails. `cargo bench -p tidewater-votor` feeds 50 slots of real votes to one
`Votor`, on one core of a shared, busy 32-core Xeon. 228 validators (19%) may send bad signatures. The two other options
were edits of a line or two in `Sieve::sift`, and were not committed. Mean time for a slot, and the worst slot:

| who lies | bisect; do not test a half known to fail (chosen) | bisect; test both halves | check each one (10 slots) |
|---|---|---|---|
| nobody | 5.9 ms, 6.5 ms | 6.1 ms, 8.3 ms | 5.7 ms, 5.8 ms |
| all 228, always | 30 ms, 1.2 s | 34 ms, 1.4 s | 205 ms, 1.3 s |
| one more each slot | 23 ms, 41 ms | 28 ms, 50 ms | 583 ms, 1.0 s |
| two more each slot | 38 ms, 65 ms | 47 ms, 84 ms | 913 ms, 1.0 s |
| five more each slot | 69 ms, 106 ms | 86 ms, 128 ms | 1.0 s, 1.0 s |

Of the 5.9 ms, 4.5 are in checks. The rest is counting: about 0.6 µs a vote.

**What the means hide.** The aims were 10 ms for a good slot, and 40 ms on average under attack.

- When all 228 lie at once, that one slot takes 1.2 s, and later slots 5.6 ms. The 30 ms is that, spread over 50 slots.
  With one signature in five bad, bisecting is no better than checking each. Splitting that job over cores would help,
  and is not done.
- Liars that come out five a slot hold the mean at 69 ms, over the aim, until they are used up after 46 slots.
- Each liar is caught once in a run of the process. A restart forgets them.

**Traps.**

- Two bad signatures can cancel. So a sum that verified is kept whole, even if one of its signers is caught later.
- Two good keys can cancel too, and their sum is refused. So nobody is blamed by elimination: the last single signature
  is always tested. Groups that each verified can also add up to the identity. `join` sees that without a pairing, since
  only the identity is its own double, and leaves a group out.
- Checking only the first copy of a certificate would let a forgery censor the real one. Checking every copy wastes a
  pairing for each peer. So copies wait behind the one being checked, and a forger gets one check, ever.
