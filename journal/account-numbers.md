# Naming accounts by number

At e9ce567 a validator received 450 bytes for each transfer of 160: the erasure code and each piece's wrapping multiply whatever
a transfer takes. Of the 160, the signature and the reference are 80 and cannot shrink. The two addresses are 64, and nearly
always name accounts that every validator already has. [docs/design/distribution.md](../docs/design/distribution.md#packed-transfers) has the result.

## How to name an account

Bytes a transfer, with amounts up to 1,000 and one client's expiries. The bold row is measured, and the others are arithmetic.

| | 1 million accounts | 10 million | |
|---|---|---|---|
| addresses in full, with short amounts and expiries | 147 | 147 | no state |
| the first 4 bytes of an address, and a byte of flags | 92 | 92 | Anyone can pay an address that shares a busy account's prefix, and so force it to go in full. Which account a prefix meant at a height needs the same history as numbers, and an index by prefix. |
| the first 8 bytes | 100 | 100 | the same, since a receiver's address needs no key |
| a table of the addresses that a slice repeats | up to 147 | up to 147 | no state, but it gains only where few accounts are busy |
| **numbers, as varints** | **88.8** | **90.5** | chosen |
| numbers and amounts packed in bits | about 88 | about 89 | 1 or 2% less, for a format of our own in place of LEB128 |

`cargo bench -p tidewater-rotor --bench packed` draws accounts evenly, so nothing rests on busy ones having small numbers. With amounts
from 10³ to 10¹² and any valid expiry it gives 91.6 and 93.2 bytes. If every receiver is new, 118.9 and 119.7.

An expiry is counted from the one before it. Counted from the slice's height, 150 blocks would take two bytes; most clients sign
for about the same time ahead, so the difference takes one, and among valid transfers never more than two.

## How to answer for an earlier height

A leader cannot know each validator's tip, so a slice names a height, and a ledger must answer as it did then.

| | |
|---|---|
| never use a number again | Money that hops to a new address in every transfer would leave 32 bytes for each: 166 GB a day at full load. |
| keep each block's changes, and search back through them | A liar names the oldest height, and makes each look-up 64. |
| keep for each account the height at which it opened | Not enough: an account can be emptied and opened many times in 64 blocks. |
| **a bit for each of the last 64 blocks, only for accounts that they opened or emptied** | Chosen. One look-up at any age, and nothing for an account that only pays and is paid. At most 48,000 accounts a block. |

An emptied account stays in the table until its last bit goes, so an address never has two numbers among the heights that can be named.
The ledger already kept accounts by number, but two things made those numbers private: new accounts were opened in the order of a table
with secret keys, and a checkpoint closed the gaps. Now they are sorted, and a checkpoint spends 8 bytes on each free number.

## What it costs

`cargo bench -p tidewater-ledger -- 10000000 150 NEW`: full blocks, 10 million accounts. One run of each, side by side on twelve cores of a busy
machine, where everything took about twice as long as in [ledger.md](ledger.md). "Before" is 340ca68. Medians, for a transfer:

| | before | now | every receiver new: before | now |
|---|---|---|---|---|
| a receiver looks up two numbers, 64 at a time, drawn evenly | | 0.33 µs | | 0.60 µs |
| and applies the transfer | 1.29 µs | 1.29 µs | 1.11 µs | 1.11 µs |
| a leader applies it, and now finds both numbers | 2.57 µs | 2.99 µs | 1.76 µs | 2.03 µs |
| finalize | 0.44 µs | 0.43 µs | 1.07 µs | 1.72 µs |
| the worst finalize of a block | 59 ms | 16 ms | 61 ms | 130 ms; 73 in another run |
| memory at block 100 | 571 MB | 570 MB | 677 MB | 730 MB |

The leader should look numbers up straight after applying a transfer, while its accounts are in the cache: done apart, one by one, it took
2.4 µs. Packing takes 38 ns a transfer, parsing 67, and putting the addresses in place 17.

Not measured: the look-ups inside a running validator, and blocks that empty as many accounts as they open.
