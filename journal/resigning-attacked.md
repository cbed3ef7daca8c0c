# Resigning and the nearest quorum, attacked

A model that wrote none of it attacked [resigning](resigning.md) and [the nearest quorum](nearest-quorum.md) for half an hour. It found no wrong answer, loss, fork or crash.
It mended bugs [880](bugs/bug-880-old-peers-passed-for-well-fed.md), [881](bugs/bug-881-a-lost-window-passed-for-resigned.md), [882](bugs/bug-882-two-of-the-labs-weak-machines.md) and [883](bugs/bug-883-resigning-without-skipping-ahead.md), and saw the tests of 720 and 721 fail without their fixes.

## On real processes

Each ran once, at 500 to 2,000 a second, on a machine with hundreds of threads waiting for its 32 cores. So no time is given. All was paid and every promise held, but see below.

| validators, and what befell them | windows resigned |
|---|---|
| 5, and only the crowded machine | 9 of 35 |
| 1, robbed of 60% | 0 of 10 |
| 2, of which 38% of the stake is robbed of half | 11 of 31 |
| 4, one dead, and the robbed one needed and restarted | 8 of 55 |
| 10, all robbed alike, beside `shirk` | 0 of 29, and 0 of 26 with `shirk` mended |
| 10, 31% robbed and restarted, a fifth dead for a while, two changes of committee and of the slot's time | 14 of 58 |
| 8, beside equivocation, with the robbed cut off, paused, and restarted on old disks | 6 of 38 |
| 6, under all three floods | 2 of 19 |
| 4 beside 6 of release 0.3.0, all robbed, and then 30% dead with 2 final collectors | 10 of 35; mended, 1 of 26 and 0 of 25 |
| 12 to 24 with 2 final collectors, a fifth dead, and 19% `last-moment`, `selective-votes` or `withhold-votes` | 0 |

**Six runs stalled or missed their times while they competed for the cores,** and four of those left transfers unanswered. Each passed once it had the cores first, two in a shorter form, and the table has those runs.
The build before these mechanisms did worse in the one of the six that we tried it on.
Beside 0.3.0, two payments in each run were unpaid, because all three nodes that they named were dead. We did not find out whether the one that still resigned there had trailed.

- **A busy machine makes sound validators resign by chance.** The node's `cluster` and the lab's `runs` expect no leader to lead, and pass there.
- **A flood can make an honest leader resign.** That costs no time, but gives its turn to the next, who may censor. One who floods each coming leader in turn is not held to two fifths of the windows. We did not try that.

## The uneven fleet

`forecast-uneven-tiny` for 12 s, as p99 in ms and transfers unanswered. "After" has the other changes of those days too. It is better on each seed, and still far from 1,400.

| seed | before | after |
|---|---|---|
| 1 | 10,569; 60,117 | 2,697; 0 |
| 88002 | 8,633; 76,492 | 7,554; 26,196 |
| 88003 | 5,202; 0 | 4,203; 0 |

## Fewer final collectors

These forecasts have a fifth dead and 19% withholding their votes, so that every honest vote is needed. Each pair is the p99 before and after.

| validators and collectors | |
|---|---|
| 110 and 48 | 2,075 and 2,132; 1,124 and 1,136 |
| 60 and 4 | 1,158 and 1,200; 4,522 and 5,057; 1,776 and 1,870 |

So it costs a little there, and more for one who sets `vote_collectors` far below its default. Liars who are near and do not vote only make the rest wait for the end of a fan-out.
