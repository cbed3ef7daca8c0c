# Witnesses against split votes

*Partly replaced:* there is no panel, and no vote for a block that is only credible, for [everyone is a witness now](bugs/bug-23-split-vote.md).

**The problem.** One leader with 0.5% of the stake halted the chain while 20% were down. [docs/design/witnesses.md](../docs/design/witnesses.md) has the rule that we chose.

**Options.**

| option | verdict |
|---|---|
| A voting rule that ends a split once the equivocation is proven | Impossible. With 30% for each block and 39% silent, 19% of either side may be liars, and the silent may have made either final. |
| Guard only while much stake is silent | Liars are heard too. Only when every last validator is heard are 80% sure to vote. |
| Wait 320 ms before every vote | Sound, and costs 320 ms. It is our slow rule. |
| The last slice's relays as witnesses | The leader chooses those, and the word would wait behind pieces. |
| **A seal of its own, at the priority of votes** | It leaves before the last slice is even coded, so the wait overlaps decoding and checking. Fetched blocks need no rule of their own. |

**How many.** We first took 128 seats and a margin of 7 points. That fails one slot in 10,000. For one in a billion, 128 seats need 72% of the witnesses, which is more
than Frankfurt and Washington hold together, so every vote would wait for Tokyo. With 384, two thirds do. Among 1,200 they cost a validator 4 bytes and 0.02 datagrams a transfer
at 48,000/s (forecast).

**Restarts.** Logging each word would put a sync before every vote. A validator that resumes from its log sits out one window instead, whose leader has mostly forfeited it anyway.

**The price.** Forecasts, 16 validators on five continents, seeds 11 to 13, p50 / p99 in ms. b9dcb56 has a switch for the guard, `tuning.witnesses`.

| | no guard | guard |
|---|---|---|
| 48,000/s for 20 to 24 s | 494 / 767, 484 / 755, 501 / 777 | 501 / 784, 482 / 757, 503 / 786 |
| 5,000/s for 60 s, 20% crash | 529 / 833, 516 / 826, 525 / 823 | 551 / 849, 554 / 877, 546 / 845 |

Under load it is nearly free, because the lean code already waits for as many relays. e9ce567 gave 476 / 774, 455 / 742 and 443 / 730 (its seeds draw other leaders). Most of that
difference is its near relays, which a witness's word cannot use.

**A wrong guess.** The next leader began when it had voted for the block before. With witnesses that is later than it need be, so it now begins when it has executed that block.

[Later](small-messages.md) the panel shrank to 208 seats.

## Details of the design as built

### Bad signatures

An attestation that comes from the witness itself counts whatever its signature, because the link proves who sent it. Finding many bad signatures in an aggregate is slow.
So a leader that meets them calls on all to send their attestations to all, once, and then no signature needs checking.
