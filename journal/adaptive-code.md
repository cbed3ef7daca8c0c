# A code that follows the loss

**The problem.** Twice the needed pieces is a third more traffic than one and a half times. But with 19% of the relays lying and 20% crashed, a quarter of the pieces are lost, and
the lean code has only a third to spare.

**Who knows the loss?** Not the leader: liars can spare whoever is about to lead. So those who lose pieces [report it](../docs/design/flow.md), and the leader follows a quarter of the stake.

Forecasts at 20,000/s; bytes received a transfer, and p99 in ms. b9dcb56 has a switch, `tuning.adapt_code`.

| | fixed at 1.5 | adaptive |
|---|---|---|
| 150 validators, 19% drop pieces, 20% crash; 2 seeds | 154 B, 1,485; 157 B, 1,611 **and an honest leader skipped** | 172 B, 897; 172 B, 882 |
| 16 validators, the same; 3 seeds | 147 B: 1,097, 1,065, 1,493 | 168 B: 899, 1,072, 1,497 |
| 16 validators, 3% loss; 3 seeds | 167 B: 840, 826, 851 | 173 B: 841, 832, 851 |

A small committee's relays get exact shares, so a fixed code nearly does there. A large one's are a sample, and it does not. We kept the adaptive code.

**Closing slices.** At 1.5 a validator needs two thirds of the relays, and Frankfurt and Washington hold 68%. One lost piece then meant waiting for Tokyo. Giving the slices of the last
70 ms twice the pieces took the forecast at 48,000/s from 520 / 799, 496 / 778 and 506 / 792 ms to 501 / 784, 482 / 757 and 503 / 786, for 11 bytes a transfer more.

## Runs of one piece or two

A relay that gets two pieces sends them with one call. But among 1,200 that is a burst of 2,400 datagrams, and half as many relays. Forecasts of 1,200 validators, five behind each
queue that drains 60,000 datagrams a second, 48,000/s for 6 s, seed 21:

| run | p50 / p99 ms | datagrams dropped | bytes that relays sent |
|---|---|---|---|
| two (90afe18) | 821 / 1,271 | 12.7 million | 64.8 GB, for the code had grown |
| **one** | 825 / 1,223 | 9.2 million | 58.2 GB |

One is no worse, and is less code. In a small committee a relay's pieces lie together either way. In both runs about half the votes waited for the slow rule, because the witnesses' words,
which all leave at once, were dropped with the closing pieces. That is the first thing to try against a control on such machines.

## Details of the design as built

The leader goes by the largest loss that a quarter of the stake reports. On a congested link more pieces would add to the loss, so there two leaders' blocks must both show it.
