# A starved leader resigns

**The problem.** On [rented machines](where-the-time-goes.md#among-150-after-routing-around-the-slow) one thing decided the p99: a host that loses much of its time keeps up as a voter, never trails, and then fails when it leads.
[A sketch](patches/starved-leaders-resign.patch) resigned at a fixed wait of 20%. It was blind before the load came, and at 14% it had 42% resign, which harmed. [The manual](../docs/design/flow.md#a-starved-leader) has the rules that replaced it.

Times are p50 / p99 in ms. Forecasts of `uneven-*` last 8 s, with `cost_factor = 1.5` and `roaming_clients`, so a bad start weighs nearly four times what it does in the benchmark. Each figure is one run.

## The signal

| option | verdict |
|---|---|
| The core thread's wait in the run queue | The only one that real leaders have calibrated. It misses a stopped process, and is small when there is little to run |
| How late the validator's own ticks are | It needs nothing of the node. But it counts the thread's own work, which any peer can add to |
| A probe of fixed work | Another thread, and the scheduler favours one that mostly sleeps. Not built |
| **The longer of that wait and the lateness of its wakes** | Chosen. A timer falls due every 20 ms at any load |
| One's own last turn | Among 1,200 that was half an hour ago. Not built |

On [the bad fleet](../reports/1200-uneven) a machine's stolen share over two seconds had a correlation of 0.89 with the next two, and of 0.80 with the two after. So a leader decides in the window before its own, and no sooner.
**That an idle machine shows its host's theft this way has not been tried on real hosts.** The scenarios begin to starve only with the load.

## Who is starved

| option | verdict |
|---|---|
| A fixed share | All resign where all are short |
| No more than a share of the recent windows | It needs no message. But the mildly starved use up the share, and the worst must then lead |
| **Half as long again as three fifths of the stake that is heard** | Chosen. On the fleet among 150 that is about the 20% that did well |

Only those who wait for 8% or more say so, to twelve coming leaders, about once a second. Liars who say nothing lower the bar, but never so far that two fifths are above it. Those who say 100% use up half of those two fifths.
A leader judges itself by its lowest reading of the last 300 ms, and others tell a rise at once, so none thinks itself alone when a load begins.

**It is not simply trailing.** That would have needed no new promise. But only coming leaders can compare, and a fifth of a fleet would be unhealthy and turn its clients away while it served them well.
So the two share what they can. Leaders treat the starved as they do the late, one vote resigns for both, and a starved validator trails after one late block.

## What each rule gains

| seed 7201, where a weak leader meets the load | `crowded` | `stolen` | `third-crowded` |
|---|---|---|---|
| before | 748 / 2,357 | 621 / 1,895 | 2,440 / 6,331 |
| resigning ahead of time, and trailing after one late block | 667 / 1,870 | 583 / 1,895 | 1,200 / 3,091 |
| and a failing leader closes its blocks at once | 711 / 2,301 | the same | 1,133 / 3,108 |
| **or resigns, if it has sealed none** | **598 / 1,158** | the same | 1,101 / 3,046 |
| that without trailing sooner | 607 / 1,152 | the same | 1,250 / 3,952 |
| with a failure that must show, and a shorter memory | 604 / 1,199 | 570 / 1,782 | 1,151 / 3,539 |

**A first block cannot close until its leader has executed the parent,** which is just what a failing leader is slow to do. So it votes to skip instead. With a block sealed, that vote could divide the others'.
In this `third-crowded`, seven weak windows come in a row, and only three can be skipped ahead. That costs as much if they are dead.

| other seeds | before | with those rules |
|---|---|---|
| `crowded`, 7202; 7203; 7204 | 829; 891; not run | 823; 882; 934 |
| `stolen` | **1,625**; 840; not run | 839; 841; 1,160 |
| `third-crowded` | 997; **3,295**; not run | 990; 965; **5,220** |

In that last run the weak third asked for blocks of 7,500 before any was late with one, and was on time with those. That is why leaders now treat the starved as late.
With that, and with other work on flow control that came meanwhile, `stolen` on 7201 took 568 / 1,634; `third-crowded` on 7204 took 808 / 1,645.

## On real processes

These ran once each on a crowded machine, so they are provisional. All was carried, and no generator ran late. The first three came before leaders treated the starved as late, and the first five before [bug 721](bugs/bug-721-a-sound-leader-gave-way-after-a-skip.md) was mended.

| scenario, seed and seconds | p50 / p99 | windows: resigned; given up; skipped otherwise; in all |
|---|---|---|
| `uneven-crowded`, 7201, 15 | 622 / 895 | 2; 0; 0; 12 |
| `uneven-stolen`, 7201, 20 | 601 / 925 | 2; 0; 0; 15 |
| `uneven-third-crowded`, 7205, 20 | 787 / **1,778** | 6; 1; 0; 19 |
| the same, 7206, 30 | 740 / 1,058 | 12; 0; 0; 31 |
| `uneven-third-dead`, 7207, 30 | 749 / **1,440** | 0; 1; 18; 37 |
| the same, 7208, 30 | 784 / **1,868** | 0; 0; 14; 32 |
| `uneven-crowded`, 7209, 30 | 605 / 884 | 4; 0; 0; 23 |

**`uneven-third-dead` misses 1,400.** Nothing here shortens [a leader's death in its turn](a-fifth-dies.md#the-floor).

## What failed

`forecast-uneven-tiny` with five cores, a `cost_factor` of 1.3 and 200,000 datagrams a second is a fleet that is as uneven and has room. Each run lasted 12 s.

- **A long wait is not a failure.** At first a leader gave up at twice the bar. One that waited for 55% had been getting by, its successors resigned in a hurry, and 668 / 1,100 became 815 / 2,319. Now its inbox must be behind too, or its own limit far below the others' blocks.
- **Resigning gains nothing where no leader would have failed.** On seed 7202 five windows of twelve were resigned, for 657 / 1,067 against 670 / 1,042. They cost no time either.
- **Sparing the starved their relaying** changed nothing there by itself: 1,062, 1,027 and 1,030 against 1,091, 1,049 and 997.
- **`forecast-uneven-tiny` itself still collapses,** with p99s of 6,683 before and 7,110 to 12,176 in two early forms. Its median machine is at its limit, so no leader is better. The last form [does no harm there](resigning-attacked.md#the-uneven-fleet).

## The heap

The real leader that lost its window had dealt twelve slices again, and 29 machines of 30 then dropped datagrams. A thread that has been stopped looks at the clock before it reads its inbox, so every slice in flight seemed lost, and all left within 32 ms.
That is [bug 720](bugs/bug-720-a-stopped-leader-dealt-all-again.md). Of the sketch's two switches for leaders:

- **Slow near relays no longer have a slice dealt again,** if most of the near have it. With the mend of the heap and the next switch, 13 repeats became 5, and 657 / 1,067 became 652 / 1,024.
- **A block that waits for its parent still doubles its slices.** Without that, 16 real validators at 200 ms took 409 / 609 against 408 / 604, and as many datagrams.
