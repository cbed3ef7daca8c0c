# Five misses that looked like one

Five scenarios missed on real processes, each by leaving a merchant waiting or unpaid. We guessed that three had one cause: that validators take in more than the chain can make final, or serve the newest first.
**That was wrong.** None has it, and one came of turning too many away. The real runs here shared a machine of 32 threads with much other work, so their times are noisy.

## First, runs that repeat

Who leads follows from the chain's id, and that from the genesis, which names the ports. So a run's leaders depended on what else was running, and a miss could not be had again.

| option | verdict |
|---|---|
| leave addresses out of the draw | Every seed of the simulator would get other leaders, and tests that aim at a seed would miss their cases. |
| wait for the usual ports | Runs could no longer go side by side. |
| **name the usual ports in the genesis, and the real ones in the config** | Chosen. A seed keeps the leaders that it had on an idle machine. And an operator can now follow a peer that has moved. |

## `audit-stall`: heights spent on nothing

Its transfers last 30 blocks, and 38 had expired after a stall. We ran its first 33 s on six seeds, and counted how many blocks the tightest transfer had left. Two things used them up.

- **A hurry that nobody needed.** After 4.4 s with nothing final, leaders [closed blocks at once](ending-a-stretch.md#the-fence-was-too-far) for anyone who waited for a fence. Every stall is that long, so the first two leaders after one
  made eight blocks in a moment, of 250 transfers each. Now they hurry only on top of eleven blocks that are not final, which is what shows that someone is needed. In the simulator, up to 13 blocks came in the two seconds after a heal, and now up to 7.
- **"Busy" for a lack of room that was about to end.** A forwarder held back its share of a block, and in a stall a block is 250. The refused then came back at the client's pace, which was half of what blocks had room for.
  It now reckons with the block that the machines can carry.

| | blocks left, on seeds 52809 and 1 to 5 | told "busy", thousands |
|---|---|---|
| before | 1, 0, 11, 6, 6, 4 | 83, 77, 5, 7, 77, 82 |
| no hurry | 7, 5, 13, and on a machine with three times more work than threads, **none (51 expired)**, 1, 2 | 81, 74, 4, 15, 82, 102 |
| both, on a machine as busy as that | 9, 6, 8, 7, 7, 10 | 28, 40, 2, 30, 28, 23 |

The whole scenario then passed with 10 blocks left. So it did once before the mends, on leaders that gave no hurry, so the table is the evidence. The slow start takes most of the other twenty, [for a reason](after-a-heal.md#the-backlog-came-all-at-once).

## `relapse`: a stretch longer than a transfer's life

On its seed's leaders it passes, with and without those mends. It also failed once, with 61,223 unpaid and a slot of 2.8 s, beside two other runs on a machine with three times more work than threads. Many blocks there were halved down to 250.

The 8,274 that had expired on other leaders are [another matter](ending-a-stretch.md#what-remains), and **are not mended**. With 22% away a liar can make a stretch as long as it likes, and only its first 64 slots hold transfers.

| option | verdict |
|---|---|
| empty blocks do not count towards expiry | On an idle chain nothing would expire, and a merchant could never sign again. |
| one block to a window in such a stretch | The other slots are skipped in a round trip, so heights pass nearly as fast. |
| say "busy" | The transfer expires in its client's hands instead. |

## `bench-overload`: a sum

It offers 586,132 transfers, and stops waiting after 47 s. That needs 12,471 a second from first to last, and the machine that left 11,891 unanswered carried about 12,000. No order of service or refusal changes that.
Ten faster threads paid all of them. Six were overloaded, told clients "busy" 387,411 times, paid all by the 36th second, and let none come within 100 blocks of expiring.

## `junk-funded`: a liar could keep a client

We had thought that the liar's merchant kept coming back. It never left. The liar sat on each transfer until another validator had been sent it, and was then the first with the receipt, for 550 of 1,149.
**The shipped clients had the same hole,** for they stayed with whoever answered last. A liar who is always first could add 1.2 s to every payment.

| option | verdict |
|---|---|
| shun a slow validator for a while | The liar gets the client back after each term. Terms that grow also drive it from honest ones, for a censoring leader makes those slow too. |
| prefer the one that has been late least often | A validator that has died would be kept for its good past. |
| **once a second had to be asked, move on** | Chosen. A liar keeps a client only by answering within three slots. |

The price is that a slow chain moves a client down its list, perhaps to a far validator. List near ones.

The lab's merchants go on using a slow home, so that a validator which starves its own clients shows. With a liar for a home, no validator's code could pass the scenario: 7% of the load began 1.5 s late.
So in the two scenarios of funded junk, the liar's own merchant now follows the shipped rule. No other merchant or scenario changed, and `junk-funded-loyal` keeps the old workload. The p99 of `junk-funded` went from 2,763 to 1,534 ms.
In `junk-funded-long` that merchant went once round its list, and met the liar again: its own p99 was 2,530, and that of all 1,532.

`empty-forwards` is unchanged, and passed twice, with 777 and 788. It had missed on another machine, where the liar's flood held up what it forwarded for its own merchant. That can happen again.

## `mirage`: a limit below what any censor costs

On its seed's leaders the real p99 is 3,529, against 3,000. In forecasts of twelve fresh seeds it was from 2,211 to 5,991, and on each within 6 ms of `censor`, which only drops transfers. So the lie gains nothing, and the leaders decide.

We weighed a schedule that gives nobody two windows in a row. These are 400,000 drawn windows each, with liars of 19%:

| | p99 of the wait for an honest leader | the liars' share of the windows |
|---|---|---|
| as it is | 3.0 s | 19% |
| never twice in a row; the liar has one key | 1.5 | 17% |
| two keys | 2.5 | 18% |
| ten keys | 3.0 | 20% |

It would pass this scenario, and stop no liar who makes ten keys. It also takes turns from large validators. So the schedule stays, and so do the limit and **the miss**. Only shorter windows would help, and [we went back from those](standstill.md#no-pauses-and-four-slots).

## A block's worth of junk, checked ahead

From `8fa0be6` a leader stopped checking forwarded transfers once a block's worth was checked. A liar's funded junk is always that much, so every honest transfer waited a block longer, or for the next leader.
Now the limit spares forwarders who have so few at the leader that all their turns come within one block. So at most about two blocks' worth is checked ahead, and one when all forwarders bring too much.

| p99 in ms, less the time spent with the liar; 2,000 allowed | before the limit | with it | sparing those |
|---|---|---|---|
| `junk-funded` | not run | **2,239** | 1,493 |
| `junk-funded-loyal` | 1,534 | **2,279** | 1,492 |

Each is one real run on a busy machine. No test in `./test` saw it, and one now aims at it.
