# 1,200 validators, simulated

Every figure here is **simulated**, by `tidewater-lab forecast`: the real validator and the real send queue, on the
five-continent profile, with the costs measured in the other pages charged to each thread. [docs/lab.md](../docs/reference/lab.md#forecasts)
lists what it leaves out. Above all, nothing drops a burst, and each thread has a core to itself. Real machines do worse.

Each case is one run of one seed, and short: a window or two at each heavy load. The leader's region moves a p50 by
150 ms, so these are not long-run percentiles. Unless a row says otherwise it ran on `294ee38`.

*Steep* stake: the largest holds 3.3%, 66 hold 60%, 189 hold 80%, and 73% of the stake and the clients are in Frankfurt.
*Capped*: 1 Gbit/s for all, and `relay_cap_percent = 400`. *By stake*: no cap, and 3.5 Gbit/s for each percent of the
stake, or 1 Gbit/s if that is more.

## Making it fit

A full block is 6 MB at each validator, and each keeps six: 44 GB for those alone. So the forecast hands every validator
one shared copy as soon as it holds a block (at first, only once that was final), and decodes each slice once. Ledgers are not shared. They hold 1,000
accounts. Hosts run side by side for 5 ms, the shortest wire, and then swap their mail. A run of 7 simulated seconds
with four of them heavy takes 600 s of processor time and up to 39 GB, on a shared 32-core Xeon.

## Load

Submit to final, p50 / p99 in ms, with the client's 10 ms round trip (`forecast-steps`, `forecast-steep`).

| stake, links | 1,000/s | 48,000/s | 60,000/s | largest relay: stake, predicted, carried; its peak |
|---|---|---|---|---|
| standard, capped, before the fixes | 451 / 705 | 539 / 873 | 639 / 911 | 0.94%, 0.333%, 0.306%; 920 Mbit/s |
| standard, capped | 451 / 695 | 474 / 755 | 554 / 819 | 0.94%, 0.333%, 0.332%; 907 Mbit/s |
| standard, by stake | 494 / 781 | 483 / 757 | 495 / 770 | 0.94%, 0.944%, 0.910%; 2.4 Gbit/s |
| steep, capped | 373 / 682 | 357 / 699 | 518 / 736 | 3.3%, 0.333%, 0.341%; 891 Mbit/s |
| steep, by stake (`446f90c`) | 296 / 652 | 311 / 658 | 317 / 661 | 3.3%, 3.3%, **2.4%**; 6.4 Gbit/s |

Between the first two rows, closing slices were also tripled and forwards bundled. No transfer went unanswered.

- **A leader** sends 2.92 times a full block's bytes, Ethernet's headers included. At 48,000/s it is 3.2 times, for the
  tripled closing slices, and that is still fewer bytes.
- **Votes** take 9 to 13 Mbit/s a validator at any load, and certificates under 0.1. Counting, checking, sending and receiving
  them come to under 0.1 of a core. Checking every transfer takes 0.65 at full load.
- **Time to a certificate** follows the leader's region and the load, and does not grow. In 15 s of steep stake with a fifth away, four
  Frankfurt leaders far apart had medians of 105 to 108 ms at the same load.
- **One sending thread** carries about 6.4 Gbit/s at the measured cost. A relay with 3.3% needs 8.8. Its queue
  overflowed, and the spare pieces covered for it. Steep stake needs the cap, however wide the links.
- **The cap is a share among all validators.** With a fifth absent, a capped relay carried 0.39 to 0.45%. A cap of 400
  then no longer fits 1 Gbit/s at full load. That was not run.

## What broke

1. **A leader's pieces waited behind its own relaying.** One run of two pieces to 1,200 peers holds a gigabit link for
   28 ms, and a large validator has several queued. Its blocks came 150 to 350 ms late. Its acknowledgements did too, so 8% of
   all transfers were forwarded again. Live messages for one peer now go first (`3951c3f`). The same full block of the
   same leader was held after 55 ms instead of 409, at the median, with this fix and the next.
2. **A withheld block took up to 1.65 s to fetch.** The fetch waited for the certificate, which needs the farthest
   voter. It took eight sources at random, a third of them silent liars. And at 0.1% loss nearly every full fetch lacks a
   chunk, which was missed only after 200 ms. Now it starts at 40% of the votes, asks 48 peers and takes the nearest,
   and chases a chunk after 20 ms (`446f90c`). The three were not measured apart.
3. **A block could be dropped half received.** With two windows skipped ahead, its certificate moved the live slots past
   it. That is our reading of 46 validators fetching one full block whole, under steep stake. Pieces are now kept for as
   many windows as can be skipped (`cd9a561`). The run was not repeated.
4. **Full blocks had a tripled slice,** since they were not yet nearly full when their closing began. That made 3.01
   times their bytes. It is now judged by the pace so far (`7a86083`).

In a common start, those who finished their greetings late sat out nine windows, 14 s. Under steep stake that was once
123 validators. That was left at first, and turned out to be [one cause of the slow storm](repair.md).

## A fifth leaves and returns

Killed at once under 24,000/s, away for 12 s, mostly at 1,000/s, and started at once under 24,000/s. Capped links.

| | standard (`446f90c`) | steep |
|---|---|---|
| validators | 232 | 266 |
| repair while they are away | under 0.1% of live traffic | under 0.1% |
| repair in the worst second of their return | 21 Mbit/s a validator, beside 107 live | 23, beside 97 |
| caught up after, p50 / most | 0.9 / 2.2 s | 0.6 / 1.8 s |
| honest leaders skipped | none | none |
| every slot certified / decided within | 916 / 1,465 ms | 509 / 595 ms |
| p99 across the kill / across the return | 1,767 / 908 ms | 765 / 745 ms |

In the standard run the kill took the current leader. The runs end before those who returned may vote again.

## The forced storm

19% lie. Their leader keeps four blocks in a row from 39% of the stake. Times run from a block's closing until an honest
validator holds it: the worst of the four blocks. Capped links.

| | p99 | most | decided within | most served in a second: to a peer / to all | next leader |
|---|---|---|---|---|---|
| standard, before the fixes, up to 22,292 transfers | 1,294 ms | 1,655 ms | 1,772 ms | 3.7 / 15.6 MB | not skipped |
| standard, up to 24,000 | 857 ms | **1,092 ms** | 1,293 ms | 3.3 / 16.0 MB | not skipped |
| steep, **400 validators**, up to 24,000 | **1,353 ms** | **1,535 ms** | **2,397 ms** | 5.3 / 18.8 MB | not skipped |

The budgets are 24 and 32 MB/s. These runs missed the aim of one second. With 1,200 validators the steep one ran out of its
40 GB twice. [repair.md](repair.md) has the causes, and the runs that meet it.
