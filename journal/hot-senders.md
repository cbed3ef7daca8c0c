# A sender's flood delays only that sender

**The problem.** In `bench-hot-senders` three senders offer twice what blocks hold, and everyone else's p99 was 2,700 ms. The leader's queue did serve senders in turn, but four things before it did not:

1. A leader's queue paused all of a forwarder's sending, and the flood used all of its credit.
2. Unchecked transfers waited first in, first out for each forwarder, and were not checked at all beyond a block's worth.
3. Once the flood had filled a forwarder's room, any sender with four transfers pending was `busy`.
4. Each `busy` paused the desk's checks for 20 µs, for everybody.

## The design

**What a sender has pending beyond a fair share is a pile, and piles never wait in one line with anything else.**

- **The share** is max-min fair, of what this forwarder gets paid within an ordinary wait. Give each sender's transfers the ranks 1, 2, 3, ... and count them by powers of two: the share then takes 32 additions, and no sorting.
- **The forwarder** has a courier for each traffic, with its own credit, pause and numbers. That replaced the two lanes of one courier.
- **The leader** keeps piles apart, checked and unchecked, and answers each traffic with its own queue. Piles get what is left, and one turn in four beside a backlog. Half of a block's rate is closed to them until its time has come, or a block would be full at four fifths of its slot, and what came later would wait for the next.
- **The desk** answers `busy` without a check, for half a slot after 16 of a sender's transfers were `busy`, and to all for an eighth of a slot after the outbox was full ([now half](the-ceiling.md)). That replaced the pause. Only the machine's verdicts count, which follow the check, so forgeries cause nothing.

| option | verdict |
|---|---|
| The leader counts by sender | No. A Byzantine forwarder could replay a sender's old transfers to make it look hot. And among 1,200, each forwarder has too few of a flood for a count by forwarder and sender to show it |
| A new message for piles | No. 0.3.0 would drop it, so it would need protocol 3 |
| **The top 256th of the datagrams' numbers** | Chosen. A leader of 0.3.0 treats both alike, as before. One forwarder of 0.3.0 in 256 begins there by chance: [bug 690](bugs/bug-690-old-forwarder-taken-for-a-pile.md) |
| A fixed pile of 250, as before | No. It is twelve blocks of a fair share among 1,200, and less than a large shop has in flight among ten |

**What it cannot do.** A flood from thousands of senders is no pile, and is an ordinary overload. A Byzantine forwarder marks nothing, and gets its own turns as before. Piles share by forwarder, and then by what each sender offers, so an honest payout beside a flood is sure only of its fair share.

## Figures

One run of `bench-hot-senders` for 14 s, on seed 5901, on a machine that was 96% busy with other work: **520 / 790 ms,** with full blocks, and no `busy` for anyone else. The flood offered 119,939 a second. It is provisional, and the parts were not measured one by one.
A plain overload is as it was. In forecasts of ten validators, offered twice what blocks hold for 15 s, 6,121 / 23,660 became 6,051 / 23,620, and 5,801 / 24,066 became 5,851 / 24,026.

**The early `busy` has not been shown to help a plain overload.** Four validators on that machine collapsed at 200,000 a second, and still spent 1.3 cores on checking what clients sent again. We did not count how many refusals went unchecked.
