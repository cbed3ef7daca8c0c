# Machines that drop bursts

**The problem.** Among 1,200 validators, five to a machine, [the two-second promise broke](scale-real-machines.md#faults-at-1200-the-two-second-promise-broke)
after a partition and in a repair storm. Leaders' machines dropped their slices. No smaller run had shown it, and neither had the forecast, whose
links never drop anything.

The throttle and its "proven size", which this page tunes, have since been [replaced](flow-control.md).

**Everything below is simulated.** None of it has run among 1,200 validators on real machines.

## First, a bug

The traces of the real run showed the failing leader building blocks of 4,042, 4,042 and then 24,000 transfers. The limit after a stall had
never taken hold. That leader's first block had streamed for six seconds while it waited for its parent, and was then certified promptly. The
throttle counted all of its slices as carried in one slot. Our guess had been that the limit was too generous.

## A model

`forecast --per-machine 5 --machine-datagrams-per-s 60000` gives each five validators one queue of 2,000 datagrams. The queue is the real machines'. The
rate was a first guess, which we kept because the old code then behaved much as it really had: p99 of 779, 883 and 1,136 ms at 6,000, 12,000 and 18,000
a second, where the machines gave 835, 852 and 957, and a collapse at 24,000 where theirs came at 30,000. Both failures appeared at the first try.

The model drops far more at light load than the machines did, and it has no contention for their processors. Every validator has clients.

## What it showed

| what happened | what we did |
|---|---|
| A slice left in 3 ms, so a queue that was full for that long took it whole. And its 128 relays all began their fan-outs together. | Among over 128 validators a slice leaves in eight parts over 48 ms, or over what is left until its block closes. |
| The leader's machine was always the first to overflow. It also relayed, and sent each certificate to 1,200 peers. | Validators at the leader's address do neither while it leads. |
| A third of the validators voted to skip a live leader ahead of time, having lost three of its words in a row. | A coming leader whose word is overdue is pinged, and answers. |
| After a two-round block every notar vote went from all to all, which caused more two-round blocks. | In a final slot it goes to 96 leaders first. |
| When relays lost 45%, few could rebuild a slice, and only those few would serve it. | A peer serves the pieces that it has, and nearer peers are asked. |
| A backlog left at three times the rate of the limit, and the limit then grew by half at a step. | It leaves at the limit's own rate. The limit restarts from the largest size ever on time, also after a live leader is skipped, and passes that slowly. |

The steps were tried cumulatively, and most were not measured alone. Two were. At 20,000/s, without the spreading two honest leaders were skipped, and with it
none (before the other changes to sending). Without the restart after a skipped leader, the two storms below had slots of 5,010 and 3,300 ms.

## Before and after

1,200 validators, `a98750e` against `85f9ed0`, with the same leaders. One run each: a forecast repeats itself exactly.

| | | honest leaders skipped | slowest outcome | unanswered | p50 / p99 ms |
|---|---|---|---|---|---|
| `forecast-shared-heal` | before | 1 | 2,118 ms | 0 | 2,008 / 10,120 |
| | after | 0 | 890 | 0 | 1,060 / 9,469 |
| `forecast-shared-storm`, seed 1 | before | 5 | 3,594 | 114,411 | 5,030 / 14,368 |
| | after | 0 | **2,014** | 0 | 1,136 / 3,492 |
| the same, seed 2 | before | 6 | 4,423 | 115,180 | 6,303 / 17,026 |
| | after | 0 | 1,891 | 0 | 1,433 / 6,041 |
| five steps from 6,000 to 30,000/s; the last one's times | before | 5 | 5,657 | 138,424 | 4,512 / 6,851 |
| | after | 0 | **2,908** | 0 | 972 / 2,120 |

The storm's slot of 2,014 ms was a liar's own, which the promise allows and the forecast's limit does not. Some withheld blocks also took over the
second that a storm is allowed: 1,745 ms at worst in the audit's run. The slot of 2,908 ms is a miss outright. A load that is past the machines' limit,
and comes with no stall or skip to warn of it, still makes the slowest validators late.

A late notar vote [now goes to all in the end](vote-collectors.md), which in 85f9ed0 it did not. With that, the heal's slowest outcome was 960 ms, and the storms' 2,139 (the same
liar's slot) and 1,667. No honest leader was skipped, and nothing was unanswered.

## What lost

**Lost pieces as a warning** (56867d5, on top of 781643d). Loss rises long before blocks are late, so blocks stopped growing while a quarter of their pieces were missing.
The two storms' slowest outcomes were 1,906 and 1,801 ms, a tenth of a second better, and their p99 was 4,639 and 6,509, which is worse. But lying relays can lose
nearly a quarter themselves, and so hold the limit down. At a third, which they cannot reach, the warning comes with the lateness. We removed it. A first version
also *lowered* the limit, and took the chain's start for overload.

**A quarter more than the proven size** for a backlog. The storms' p99 was better (2,677 and 3,857 ms against 3,501 and 5,994), but one slot took 2,192, and it gave nothing back on
healthy machines. That was a constant, and was not committed.

## What it costs

On machines with room to spare the caution is wasted, and liars can set it off. 16 real validators on the Xeon, alternately, seeds 1 to 3. "Before" is 34ddb38 and "after" 6a09e91,
which also has changes to the API's intake and to voting:

| | before | after |
|---|---|---|
| 48,000/s, p99 ms | 741, 750, 744 | 742, 747, 743 |
| the same, 20% crash | 804, 1,359, 800 | 801, 1,165, 801 |
| 20,000/s, 19% lying and 20% crashed, p99 | 1,625, 2,358, 1,482 | **2,447, 2,827**, 1,489 |
| the same, p50 | 536, 621, 509 | 592, 632, 530 |
| the surge's slowest ten blocks, a second | 57,019, 57,580, 57,502 | 55,996, 56,595, **53,740** |

So p99 among liars is up to half worse, and we took that for the sake of the promise. Forecasts of six seeds for each kind of liar put it at 14%. Why the surge is slower was not found out.
A sign that machines have room, which liars cannot fake, would let us drop the caution. The links' own sequence numbers might give one.

Later the caution was dropped for committees of up to 128, whose bursts are too short to be dropped (f74b615). Together with that commit's other changes, the surge gained 3 and 8% on two seeds
and lost 5% on the third. Among liars p50 fell by about 25 ms. Their p99 fell by 6% over sixteen forecasts, but rose in two of three real runs, so a gain there is not shown
([the figures](first-benchmarks.md#16-validators-against-the-baseline)).

Among 1,200 simulated validators on ample links (`forecast-steps`, 48,000/s), p50 went from 504 ms to 511, and p99 from 781 to 784.
