# Dust: bounding the accounts

## The problem

One unit opened an account for ever, and the same unit could then open the next. Nothing bounded a validator's memory or
its checkpoints but time. Checkpoints were also spaced by the genesis's number of accounts, so each grew while they came as often.

Two attacks ran on a devnet of four real processes, on twelve cores, before (a release build) and after (a dev build):

| | before | after, with a least balance of 100 |
|---|---|---|
| 360,800 transfers of 1 to new addresses, in 8 s | all final | all refused |
| then 30,000 sums of 100, each moved on and on to a new address | 1.2 million final | 1.02 million final |
| the first checkpoint, about a million transfers in | 42 MB | 1.2 MB: the 30,000 accounts that hold money |

Resident memory says little in so short a run (316 MB before, 207 after): blocks and the replay window are most of it.

## The rule

| option | why not |
|---|---|
| only remove emptied accounts | stops the moving unit, but each unit of the supply can still hold an account |
| a fee, or rent | the supply would no longer be constant, and rent needs a sweep over all accounts |
| a cap on the number of accounts | whoever fills it first shuts everyone else out, for one unit each |
| destroy or pass on what is left below the least | a receipt would no longer say exactly what moved |
| **refuse a transfer that leaves either party between zero and the least** | chosen |

Its price is that others can upset two kinds of pending transfer ([the API](../docs/guide/paying.md#the-least-balance)). A genesis
may allow at most 2^31 accounts, so that an account's number always fits 32 bits.

## Using a number again

An emptied account's number goes to the next new account, or the columns would still grow with every move. That broke two things.

**Blocks that are not yet final** kept their changes by number, and an ancestor that becomes final can now give that number
away. They keep them by address instead. Figures are medians for a full block from `cargo bench -p tidewater-ledger`, on 10
million accounts, each variant run beside the old code on a busy machine:

| changes kept | `apply_all` | `finalize` |
|---|---|---|
| by number, as before (four runs) | 23 to 30 ms | 4.4 to 5.2 ms |
| by address (two runs) | 30 to 37 ms | 17 to 20 ms |
| by address, with the number as a hint that is checked (two runs) | 26 to 35 ms | 8 to 11 ms |

The guess that the accounts would still be in the cache at `finalize` was wrong, hence the hint. Comparing addresses word by
word showed no gain in one run. What remains is up to 16 ms a full block on the thread that votes. If a number were reused only
once no open block could name it, changes could go by number again.

The model test misses a hint that has passed to another account, so an aimed test covers that.

**Snapshots** shared a list of addresses that only grew. Addresses are now held as [balances are](ledger.md#snapshots), with old
values saved for the snapshot. The numbers of genesis accounts are never given to others, so a checkpoint still needs only 8 bytes for each of those.

## Every chain id changed

The least balance is part of the genesis, so each simulator seed has other leaders than before. Seeds that are kept because
they once failed no longer replay those failures. Three tests had relied on who leads without saying so, and now choose their chain by it.
