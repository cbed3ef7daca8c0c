# Snapshots that follow what changed, and 200 million accounts

## The problem

On a real fleet with ten million accounts, snapshots took 0.09 cores, in a burst on all machines at once. The median machine was over 90% busy for five seconds of every 51.

- Each snapshot copied all balances, and so did each checkpoint.
- The copy held a lock that finalizing needs, on a thread of low priority.
- Pages held 30 accounts each, so one new account shifted all later pages, and they were hashed again.

Times are provisional, from [a crowded machine](flat-ledger.md).

## Holding still

| option | |
|---|---|
| A copy of the balances, as before | 1.6 GB each at 200 million, and up to four are alive |
| A log of old values, which each reader indexes for itself | Proofs and fragments are served on the core thread, which would then index a minute's log at once |
| **A link in each row to its saved old values** | 8 bytes an account, 24 for each that changes, and no lock. The saved values are also the list of what changed |

A snapshot now keeps alive all that is overwritten after it, about 1 MB a second at full load. So if none is certified for long, the last is dropped at 512 MB. The copy had no such end.

## Pages

Under protocol 3 a page also ends after each account whose number is 119 modulo 120. A new account then shifts about four pages, and a snapshot has up to an eighth more of them. Numbers are the
chain's to give, and to find the ends reads no address. Proofs are checked as before, so no client changed. Earlier protocols keep their roots.

`cargo bench -p tidewater-snapshot`, in seconds of processor for each snapshot, one run each. *Sorted* is a genesis in the order of its addresses, as `tidewater genesis` writes it. The others are in no order, as
the lab's is, and as that of a chain which has grown by itself.

| in each of 128 blocks | 10 M before | 10 M | 2 M | 20 M | 20 M sorted | 200 M sorted | 200 M, first version |
|---|---|---|---|---|---|---|---|
| nothing | 0.31 | 0.03 | 0.005 | 0.06 | 0.05 | 0.5 | 4.0 |
| 400 transfers | 0.68 | 0.32 | 0.15 | 0.51 | 0.31 | 1.4 | 4.7 |
| 400, one new account | 2.6 | 0.49 | 0.17 | 0.84 | 0.52 | 4.0 | 9.8 |
| 19,200 | 2.5 | 1.5 | 0.40 | 3.1 | 1.8 | 8.3 | 16 |
| 19,200, one new | 2.8 | 1.6 | 0.36 | 3.4 | 2.1 | 10 | 21 |
| 19,200, of which 2,000 new | 6.6 | 2.6 | 0.80 | 4.5 | 2.7 | 12 | 26 |
| the first, afresh | 4.6 | 2.4 | 0.43 | 5.1 | 2.8 | 30 | 61 |
| loading the genesis, less drawing and hashing it | 7.4 | 1.8 | 0.32 | 3.5 | 3.6 | 39 | 37 |
| restoring | 12 | 4.2 | 1.1 | | | | |
| most memory before that, GB | 1.1 | 1.1 | 0.46 | 1.8 | 1.8 | 15.3 | 15.5 |

The first version looked through all pages and hashed the whole tree above them, which took 0.12 s for an idle ten million. It also took 9 ms of the core thread to begin a view of 200 million, which now takes under 1.

**At full load the work still follows the ledger,** up to about 100 million accounts: two million changed accounts are in nearly every page. That the cost fell by 40% at ten million comes from reading
one row for an account in place of two columns and a map. At 20 million, reading rows was about 40% of what remains, hashing 27% and copies 22%. And any new account still costs a few passes over the order of all.

**The next step** is to hash balances in pages by number, apart from the pages that give each address its number. By arithmetic that is 80 MB in order for ten million accounts, in place of 440 MB at random. But a proof then has two
pages, which changes every client. It was not built.

## The burst

The hashing now works for 2 ms and rests for 14, until a sixth of the interval has passed. So it takes an eighth of a core for the first 8.5 s, which is about one second of work, and does any rest at once. A snapshot is that much later at most, which
gives a joiner about 20 more blocks to fetch. **Its effect on a fleet's waits has not been measured,** and a machine that needs 2.5 s still has a burst of 1.5.

## 200 million accounts

The ledger takes 61 bytes an account, where it took 51. With two snapshots it fits 16 GiB, with little room for the rest of a validator. No validator was run at that size.

- `tidewater genesis` refused over 67 million accounts unless flags raised the cap. It took 21 s of processor and 0.30 GB for two million, and 203 s and 2.9 GB for twenty. Most is the check that each address is a point, which uses all cores.
  It holds the table's text and its rows at once, so 200 million would take 29 GB. That was not run. Clients never read the balances.
- A restore holds the accounts once, and a start from the saved snapshot first drops the genesis's ledger.
- **An empty disk cannot join at that size.** The snapshot is 9 GB, peers keep it for 100 s, and the joiner holds its pages beside two ledgers. That needs an interval that grows with the ledger, and pages that go straight into rows as they come.
- A validator that serves its saved snapshot to a waiting newcomer loads a second ledger for it.
