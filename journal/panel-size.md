# How many witnesses, once fan-outs are paced

*Replaced:* [everyone is a witness now](bugs/bug-23-split-vote.md).

**The problem.** With links of their own, 1,200 validators were forecast at 588 / 869 ms, where a sketch with 384 witnesses had given 515 / 793. We had suspected the pacing, but a control without it gave the same.
The slots showed it: all held a block 160 ms after it closed, and it was certified only after 265 ms at the median validator, and 345 at the last.

**The cause.** [A panel of 208](small-messages.md) is decided by 144 seats, which is 69.2%. Frankfurt and Washington hold 68% of the stake. So every vote, even one in Frankfurt for a block
from Frankfurt, waited for words that had gone to São Paulo or Tokyo and back. The fewer the seats, the larger the share that must agree, and we had counted only the seats.

Forecasts of 1,200 validators on seed 77, with a relay cap of 120% and one run each. Times are p50 / p99 in ms. *Speed* is how many runs of 128 peers a word goes to in each tick.

| seats | decide | speed | links of their own, 12,000/s for 6 s | five to a machine, 48,000/s for 6 s | datagrams a transfer there |
|---|---|---|---|---|---|
| 208 | 69.2% | 2 | 570 / 861 | 615 / 901 | 0.153 |
| 208 | 69.2% | 10 | 558 / 858 | | |
| 300 | 67.7% | 4 | 500 / 770 | | |
| 320 | 67.5% | 2 | 524 / 787 | | |
| **320** | **67.5%** | **4** | **501 / 770** | | |
| 384 | 66.7% | 2 | 523 / 787 | 619 / 910 | 0.160 |
| 384 | 66.7% | 4 | | 618 / 923 | 0.158 |
| 384 | 66.7% | 10 | 500 / 768 | | |

**The choice.** Where validators have links of their own, as ours will, the larger panel takes 70 ms off the median and 90 off the p99. Behind a shared queue it gains nothing, and costs 3% more datagrams. So the aim of 0.145
datagrams a transfer is missed by more than it was. We took the time, for that is what a merchant sees. 300 seats would leave the two near regions one word to spare, and 320 leave them nearly two.

**A later price.** On machines that send only 40,000 datagrams a second, the next forecast of 48,000/s lost one honest leader, where the last with 208 seats had lost none. Much else had changed between them, and we ran no control.

**It fits this geography.** The gain comes where the nearest regions together hold just over the threshold. With 65% or 75% in them, the two panels would be equally fast. No panel gets much below two thirds:
liars hold a fifth, and the overlap of two quorums must be well above that. It also needs the genesis to list validators by region, as the lab's does, for each seat is drawn from its own stretch of that list.
Shuffled, the two near regions decide only three slots in five.

Two small things were tried beside it, and left: forwarding with 20 ms to spare in place of 40 and twice as often gave 564 / 853, and more closing slices changed nothing.
