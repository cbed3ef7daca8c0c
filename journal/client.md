# What a client checks, and what that costs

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
