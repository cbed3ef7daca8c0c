# What an absent fifth costs the rest

While a fifth of 1,200 real validators was away, at 24,000/s, the median machine sent about 25,000 datagrams a second, where it had sent 17,000. It received a quarter fewer than it sent.
Two things did that. Neither mend has run among 1,200; the figures are forecasts.

## Votes that could make no certificate

With under 80% voting, no block gets a one-round certificate. A validator cannot tell that from collectors who keep it back, so each sent its notar votes to all 1,199 peers, in bundles, every two or three seconds.
They now go to the leaders of 64 windows. Those are drawn by stake, so one is honest, and whoever makes the certificate gossips it. Votes that finality needs still go to all.
We rejected staying silent when the certificates show under 80%, for collectors choose whose votes are in those.

## Pieces for peers that are down

A peer from which nothing has come for 3.2 s is pinged out of turn. If 2.2 s of that bring nothing, pieces and broadcasts leave it out until its next message of any kind.
Silence alone would not do: in a large committee a small validator that is catching up has nothing to say to most.

Among 200 at 2,000/s, with 20.5% away for 16 s of 36, and one seed:

| | before | after |
|---|---|---|
| relayed, MB | 3,781 | 3,554 |
| datagrams of votes received for each transfer | 0.125 | 0.091 |
| pings received for each transfer | 0.0215 | 0.0215 |
| blocks fetched by those who returned | 1,577 | 1,578 |
| p99, ms | 1,077 | 1,079 |

The first row is a fifth less for the 10.6 s in which the absence was known. The saving of votes grows with the committee: a bundle goes to at most 64 of 1,199.
On machines that drop datagrams, with 39% of 40 down, eight seeds made 45 blocks for 33, and the slowest certificate fell from 2,198 to 1,825 ms on average.

A small committee with room to spare leaves nobody out, for after a heal it would cost the returning validator a round trip's worth of live pieces.
Doing so always was a little better on those machines, with 1,616 ms over twelve seeds, but two still missed 2 s, so that expected failure stays.

## A floor for small stakes

[A floor for each key](bugs/bug-20-drained-share.md#what-stays-open) had been rejected, because a liar gets it once for each of its keys. Now the floors of all who are asking add up to 5% of the stake, however many they are.
So liars with 19% count for at most 24%, and a very small validator beside one flooder gets a ninth of each peer's budget. Beside many flooding keys its floor is diluted, and nothing can tell it from one of them.

| `forecast-drain-small`, seeds 1 and 2: caught up after | before | after |
|---|---|---|
| 2,000/s | not in 30 s | 1.2 and 1.3 s |
| 8,000/s | not in 30 s | 4.2 and 4.6 s |

## A late pong counts once

Four keys could keep a queue from ending by repeating late pongs. A peer now counts as late only once in each poll, which needs no new state. Many keys can still put the end off, by a pong each.

## Details of the design as built

Probes of silent addresses are rationed to fit the kernel's table of neighbours, and [a slow path](bugs/bug-432-slow-path-fills-the-socket.md) gets only half of the send buffer.
