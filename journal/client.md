# What a client checks, and what that costs

The check of an expiry, which read whole blocks, has since been *replaced*: see [the till](till.md).

## The problem

The time that matters ends at a *verified* receipt, and a busy client gets 60,000 a second. The validator that it
talks to may lie, pause or die.

Figures are medians of 2,000 samples from `cargo bench -p tidewater-client`, on one core of a shared, busy 32-core
Xeon. The receipt is from a full block (15 hashes in its path), signed by 13 of 16 validators.

## Checking receipts

| way | a receipt | cores at 60,000/s |
|---|---|---|
| all of it, every time | 1,072 µs | 64 |
| remember aggregates that passed (`CachingVerifier`) | 2.7 µs | 0.16 |
| a stream: the block's proof once, then paths (`Receipts`) | 2.3 µs | 0.14 |

Both fast ways stay: the first serves single requests, the second streams. The cache holds signatures, not block
ids. A cache of block ids would pass a true header with a forged certificate, and the merchant would save a receipt
that fails offline.

## Parsing lines: a wrong guess

Serde reads a tagged enum by first copying the line into a tree. We guessed that this would be slow, and wrote a
one-pass reader before measuring. Commit ad74b03 has both in its benchmark.

| reader | a `final` line |
|---|---|
| one pass, by hand | 1.27 µs |
| derived | 1.64 µs |

The difference is 2% of a core at 60,000/s. That does not pay for 60 lines that must follow every change to the
format, so the derived reader stays.

## "Expired"

This is the one answer that invites a second payment, and it comes with no proof. The options were weighed, not
measured:

- Believe it. Then one lying validator can make a merchant pay twice.
- Ask validators with over 20% of the stake. The API's answers are not signed, so a client cannot tell whose they are.
- Read the 256 blocks that could hold the transfer. It needs no trust, and up to a gigabyte.

The client reads the blocks. It first asks for the proof of the last one, so a liar cannot start the download before
the transfer's last height has really come. For the same reason the height that `expires` is counted from must come
with a proof: an inflated one gives a transfer that is refused now and valid later.

Balances stay on trust. Headers commit to transfers only.

## Failing over

A paused validator accepts connections and says nothing, so errors alone are not enough. After three slots of
silence the client asks the next validator, and keeps the first request open. Three slots is a choice, not a
measurement: just above the time that a healthy chain needs across five continents.

## A liar that proves all that it says

Proofs stop wrong answers, but not old or slow ones. A proxy in front of a real validator showed three ways past them.

**It passed a transfer on, and refused it in the words of a proven expiry.** The program printed them and exited with 1,
as for a real expiry. Escaping the text would have stopped the terminal codes and kept the words. So a `Fault` keeps
only a refusal's code. Our own advice for `expired` was bait too: it said to sign anew, under an error that said not
to. `Error::Refused` is gone, because it meant no more than `Undecided` and looked final. The program used to list the
failures that give exit status 3. Now it names the one that gives 1, which also caught a receipt that could not be saved.

**It gave a height 150 blocks old,** so every transfer was signed expired. The first answer is the liar's if it likes, and
so is the best within a fixed time when the others are slow. Waiting for all lets a paused validator delay every
payment. The client waits for a majority. That costs two requests to each listed validator for each signature.

**It sent each block just inside the time limit,** 8.8 s apiece, and kept the stream. These options were weighed, not measured:

- A shorter limit. The liar sends just inside that one, and any limit above a slot loses ground.
- A least pace. At the chain's own pace, a client that is behind stays behind.
- Two streams always. That doubles 10 MB/s at full load.
- Every three slots, ask another validator for its proven height, and move there if it is over three blocks ahead.

The client does the last, and brings in the next validator when one block takes three slots, as for any other
question. While it catches up, all are ahead, so the stream goes round them and a liar gets its turn and no more.

The TypeScript client searches for an expiry at each validator separately, so dripping gains nothing there. It had the
fixed time for heights, quoted validators in its errors, and gave up on one false refusal while the others were busy.

One run of each lie, on an idle devnet of four at about height 310, with the liar listed first. Before is a release
build and after a debug build:

| lie | before | after |
|---|---|---|
| a refusal in the words of an expiry (the liar alone) | printed raw, status 1 | our own words, status 3 |
| an old height, beside three honest validators | signed expired | final in 305 ms |
| dripped blocks, beside three honest, while 166 are searched | no outcome in the 12 s allowed | expiry proven in 1.6 s |

Under the lab's load of 20,000 transfers a second (four validators, 200 ms slots, one run), a search of 151 blocks at
honest validators took 0.56 s before and 0.62 s after. With the dripper first it took 1.7 s after. That says nothing
of before: with such short slots its pauses counted as silence, and the search took 3.7 s.

## Racing a late receipt

Among 1,200, [the slowest 1% spent half their wait at a slow home](where-the-time-goes.md). The clients turned to a second node after three slots. Now a single transfer is raced after one and a half times the median of the last 15 waits, and no sooner than three quarters of that patience: 900 ms at the usual slot, which is about a sound chain's p99.
A lower floor would send a sound chain's ordinary tail twice. A batch still waits six slots, for its copy is costly. The gain is at most 300 ms for a late transfer, and was measured only with the lab's clients, which have a like rule.
