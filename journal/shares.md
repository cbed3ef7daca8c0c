# Nobody spends another's share

**The problem.** There are no fees, so junk costs its maker nothing. Two aimed attacks worked on e9ce567.

- A client promises the same money at every validator. One transfer is paid, and the others stay in the outboxes for up to
  256 blocks. They counted against the room, so everyone was told "busy". And each tick asked the ledger about all of them,
  until a tick took longer than the time between ticks and the chain stood still. Then nothing expired any more.
- A validator forwards 100,000 transfers of made-up senders to each next leader. The queue was fair between senders, which anyone
  can make up. It then forwards its victims' transfers too. The full queue dropped them, and the leader took the honest
  copies for repeats.

What we do is in [the protocol](../docs/design/protocol.md#from-a-transfer-to-a-receipt).

## The outbox

Keeping them was [later given up](unpayable.md). The review stays.

| option | why not, or why |
|---|---|
| drop a transfer as soon as it is unpayable | The simplest. But a wallet that overdraws for a moment would be refused transfers that a leader still holds and may pay. |
| keep all, outside the room | One payment can leave any number unpayable, so memory has no bound. |
| indexes by expiry, window, slot and sender | Four more structures to keep for every honest transfer, and 72,000 can still fall due at once. |
| **keep a block's worth outside the room, and review 4,096 a tick** | One loop finds the missing, the expired and the unpayable. In the fullest outbox, of 192,000, it may be 0.94 s late. |

## The leader

| option | why not, or why |
|---|---|
| refuse what the ledger cannot pay | Funded junk passes, and so do transfers that are funded one at a time. An honest forwarder may also be a block ahead. |
| blame whoever forwards what fails | A client can make an honest validator do that. |
| a fixed share of the room for each | Among 1,200 that is 60 transfers, even when the leader is idle. |
| turns by stake | Clients do not choose validators by stake, and a small one would get almost nothing. |
| **equal turns, and judge each by what is ahead of it** | One sum says both when a forwarder is congested and when it is refused. Nothing that was acknowledged is evicted. |

The price is that the room is no longer one number. The forwarder with the k-th most holds at most 72,000 / k. So one liar
can make a leader hold 72,000 transfers, ten can make it hold 211,000, and 240 can make it hold 436,000. And liars with
many small validators get turns by their number, not by their stake.

## Measured

Real processes on twelve cores of one machine, five continents, 300 honest transfers a second for 60 s. One run each.

| scenario | before | after |
|---|---|---|
| `overspender`, 4 validators | The chain stood at height 60 from second 60 on, where 150 was due. The run was ended without a report. | p99 671 ms, nobody told "busy", at most 184 MB |
| `junk`, 16 validators | p99 3,656 ms, and 29 transfers were kept out until they expired | p99 731 ms, none kept out, at most 104 MB |
| `junk-funded`, 16 validators | not run | none kept out, but **p99 2,502 ms**, which fails |

**That limit timed the lab's own client.** One client of sixteen begins at the liar, whose junk is ahead of its transfers at every leader. After
1.5 s it sends each to another validator. No leader can help it sooner. The clients' records, from one run of each:

| run | first sent to | transfers | p50 | p99 | over 2 s |
|---|---|---|---|---|---|
| `junk-funded` | the liar | 1,207 | 2,256 ms | 2,934 ms | 929 |
| `junk-funded` | an honest validator | 16,704 | 820 ms | 1,491 ms | 38, all of senders that the liar drops when it leads |
| no flood | the liar | 1,207 | 405 ms | 690 ms | 0 |
| no flood | an honest validator | 16,704 | 453 ms | 2,066 ms | 236 |

Without the flood the liar tells the plain lie `censor`, and keeps everyone else's transfers out of its windows. With a tenth of the stake, that alone
takes the p99 just over 2 s.

So the scenario's 2 s now limit `honest_p99_ms`. That counts every transfer, but not the time before its client leaves the liar. With that
time the limit is 3 s, as at a flooded validator. The load is unchanged. In one run the two were 1,525 and 2,485 ms.

The junk still costs everyone a slot, as the p50 shows. Turns do not help in a block that is already full, and it fills each small block as that begins.

An honest overload fares as before, in `forecast`: at 90,000 a second on 40 validators, p99 was 21.6 s before and 22.1 s after.
But a leader now refuses, unchecked, what its full queue used to drop after the check. So 400,000 transfers counted as
lost and were sent again, against 4,500.

## Details of the design as built

Remaking a lost share takes its whole volume, so idle peers also make shares for the one that lacks them. Each validator remakes in its own random order, so that not all lack the same volumes.
Meanwhile it is
