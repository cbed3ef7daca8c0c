# Half signatures, attacked

A model that wrote none of [half-aggregation](half-aggregation.md) tested it. The machine was so crowded that no time here means anything.

**Found:** [an empty slice that two releases judged differently](bugs/bug-650-an-empty-slice-of-halves.md), and [bad advice for a receipt's transfer](bugs/bug-651-advice-to-sign-a-paid-transfer.md). No theft, fork, loss or second payment.

## The arithmetic

A fourth implementation, in Python's integers and from the formats' page alone, made 839 runs of 2 to 2,049 halves, of which 281 were valid. They had keys and `R` of small and of mixed order, in every spelling, and repeated keys and transfers.
The forgeries were another's key, a changed amount, an `R` that was negated, shifted by torsion or no point, an aggregate that was zero, off by one, times eight or not reduced, terms that cancel in a plain sum,
an `R` that cancels a victim's term under the weights of an earlier draft, and every fault of form.
The sums with IFMA and with AVX2, the library, and a validator that had passed none, half or all of the whole signatures each gave the same verdict on every run.

## Real processes

Four validators and a follower of 0.3.0 were upgraded in turn and moved to protocol 3, under load. They checked with IFMA, AVX2 and the library. Then they were killed and paused, and a stake changed.

| | |
|---|---|
| blocks | 907, equal at all five nodes, with 103,478 halves among 253,482 transfers |
| payments from keys of mixed order, with odd `R`, each signed twice and sent to two nodes | 15,229 paid, each once and under one of its own signatures. All 29,087 answers were the chain's |
| payouts: those of today's program were killed, half lost their journals, and all were run again | 89, with no line lost or repeated |
| single payments | 953 paid, 368 as halves. 0.3.0's program refused 2,271 more, and none of those was paid |

- In two more such runs, the TypeScript and Python clients signed each payment twice. Each signature got its receipt or `Duplicate` rightly, 821 times from a half.
- 0.3.0's TypeScript client and `submit` do not notice the upgrade, and their transfers are paid. They report no outcome for a half, and never a duplicate or an expiry. Its `transfer` and `pay` send nothing.
- Three blocks of halves were damaged in every log, in a mark, a share, a checksum or an `R`, and were pieced together. Cold storage, `check-blocks` and statements were whole.
- The lab ran forged, unfunded, replayed and invalid transfers, `mangle`, `equivocating`, `repair-storm` and a mix under protocol 3, with no wrong answer. Runs that starved for cores or for the disk missed their times and left transfers unanswered.
- **Honest leaders that are skipped in a row after a change of committee** are not its doing. In the run that showed it, a new key waited 32 slots for its fence, and the build from before halves skipped the same windows.

## The tests that it changed

The simulator's oracle of money, the checker's rule for receipts, and the Python and TypeScript tests now compare the payment and `R`, which is the rule that is left.
The side client of `promises/` no longer sent any paid transfer again that a block held as a half. It now sends its own. Its judge [blamed honest validators](bugs/bug-652-a-page-taken-for-a-half.md) for a rare block.
Liars keep whole signatures but in half of the slices with a bad transfer, so none equivocates with halves.
The program's tests have a proxy that could not carry a binary batch, so a test of equal payments was decided by an audit after a minute, and not by the stream. It now passes bytes on.
