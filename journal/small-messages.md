# Fewer small messages to all

*Partly replaced:* there is no panel of witnesses, for [everyone is a witness now](bugs/bug-23-split-vote.md).

**The problem.** Among 1,200 validators, five to a machine, a quarter of the datagrams were not pieces. Each was part of a burst to 1,200 peers, and most came just as a block's
closing slices did. The machines dropped a quarter of the witnesses' words, so most slots took the slow rule. And a slot that was 260 ms late made everyone send to everyone.

All figures are forecasts of 1,200 on such machines (60,000 datagrams a second each, relay cap 120%), at 48,000 transfers a second, on seed 77, one run each.
Times are p50 / p99 in ms. The short runs have 7 s at that rate and 20,000 accounts.

## What a validator gets

Datagrams for each transfer, in `forecast-shared-steady`.

| | pieces | words | certificates | votes | "ready" | the rest | all | submit to final |
|---|---|---|---|---|---|---|---|---|
| before, with four slots and the early start | 0.1253 | 0.0152 | 0.0051 | 0.0052 | 0.0073 | 0.0040 | 0.1621 | 870 / 1,240 |
| after | 0.1208 | 0.0119 | 0.0016 | 0.0057 | 0.0011 | 0.0060 | 0.1471 | 622 / 902 |

Not all of that gain is from this page. Between the two came the pacing of every fan-out, which alone gave 668 / 1,045, and the controller of flow. Words fell by less than their senders did,
because fewer are now dropped. The aim of 0.145 is missed. Pings and pongs are 0.0047, of which the turn that each peer gets explains only half.

With links of their own, a short run gave 574 / 867.

## Two ways of witnessing

**One panel, as small as the odds allow.** 384 seats had been chosen so that two thirds decide. 208 keep the same odds if 69% do.

**A first panel of 96, and a reserve** (e57c482). 72 of the 96 decide, and 48 make a block credible. With two fifths silent they fall short of 48 in about one slot in fifty, so 208 more speak if the block
is not credible 160 ms after they saw its seal. The reserve can never decide, for its quorum need not overlap the first panel's.

| short runs | 208 | 96 |
|---|---|---|
| all up, before any pacing (96 with 71 deciding, and no reserve) | 709 / 1,092 | 702 / 1,126 |
| datagrams a transfer in those | 0.1511 | 0.1456 |
| a fifth dead, words in a burst: votes that were not decided | 6,852 | 10,151 |
| the same runs, which differ in the controller of flow too | 1,029 / 2,486 † | 1,014 / 1,461 |
| a fifth dead, words paced: votes that were not decided | 2,660 | 6,859 |
| the same runs | 856 / 1,209 | 1,594 / 3,267 † |

Each of those with a fifth dead has about 22,000 votes. † In these the leader with most stake lost slices, and its blocks had to be fetched. That decides their p99, and we have not found its cause.
So we chose by the slow votes, and not by those times.

We kept the one panel. It is as fast, has no second rule, and leaves room for loss: with a fifth dead it is still decided when a twentieth of the words are dropped. The panel of 96 would have met the aim for datagrams.

| not built | why |
|---|---|
| Signed words, added up by collectors | Fewest datagrams. But a sum reaches only those whom its maker chooses, so the credible rule would still need the words themselves: two mechanisms. |
| Words that ride on the last slice's pieces | The word would wait for coding and behind pieces, and those relays would be drawn by uncapped stake. |
| Each validator samples witnesses of its own | Samples need not overlap, and the leader picks the unluckiest voters. |

**Pacing the words.** With a fifth dead, a third of the slots were still slow. We had every other slot's words leave at 256 peers a tick. Validators then heard 158 of the 166 live seats, against 150.
The largest validators sit on nearly every panel, and their bursts all begin at once.

## The collectors

- Each sent its certificates to all, so a validator got 48 copies of each. It now sends to the nearest fifth of the stake. Fewer collectors would have saved votes too, but with 24 a region of 7% has none of its own in one slot in six.
- Votes to skip ahead went from all to all, once for each dead leader. They are now routine.
- Votes went to all once the chain had waited 660 ms, when a block is only late. Nobody needs them before the first votes to skip leave, at 880 ms, so [the longest slot](../docs/design/flow.md#the-longest-slot) is as long as it was.
- The collectors' alarm is gone. Everyone sees the votes to skip, so each can tell for itself that a round is divided.
- What does go to all is paced, by the distance of each peer, so that none has it later than the deadlines assume.

**A wrong guess.** We first let a notar vote wait for the second round in a committee of any size. Three seeds in 700 then failed "one round", behind a lying collector. It waits only where the promise gives it eight slots.

## The heartbeat

Each validator sent every peer a word once in 5 s, for operators alone. Peers are pinged in turn anyway, so a pong now says that its sender votes. The price is that among 1,200 the status takes up to 55 s
to call a validator silent, where it took 11.
