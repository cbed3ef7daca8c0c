# Links that move, and the latest rules, attacked

One who had written none of it read [the links](../docs/design/links.md#addresses), the archive's coding and the recent changes to consensus and forwarding. No fork and no wrong answer was found.
Each finding below was run, and has a test. Times of real sockets are from one run each, on a busy machine.

## What broke

### Eight keys could hold back a validator's votes

An introduction has its receiver call any address, and a key could name 1,024 a second. If that address is on the receiver's own network and nobody is there, the kernel keeps the datagram for 3 s while it asks,
and charges 832 bytes to the socket's send buffer. A liar can guess that network from the validator's address, and needs no stake to speak of.

Real sockets in a network namespace with a /24, and 9,000 votes at one a millisecond. In the control the same keys name addresses that are on no such network.

| keys | votes lost | later than 160 ms | the latest, ms | the control's | mended |
|---|---|---|---|---|---|
| 2 | 34 | 37 | 200 | 7 | none lost, 6 ms |
| 8 | 673 | 5,169 | 2,202 | 6 | none lost, 6 ms |
| 100, at the rate of 8 | 104 | 5,689 | 2,289 | 7 | none lost, 6 ms |

| option | |
|---|---|
| fewer calls for each key | Argued only. One a second from each of some hundred keys is nearly enough, and a published name gets more than that. |
| a second socket for calls | Argued only. It must have the same port, and the kernel would hand it datagrams. |
| no calls once the buffer is half full | Argued only. Liars could then keep any two validators from meeting. |
| the same, but only for addresses on our own networks that do not answer | Chosen. It should also cover honest neighbours that die, which was not run. |

### A liar's name server could keep everyone from starting

A start looked up every validator's name in turn, and one that is never answered takes 10 s. By arithmetic, liars with 228 names among 1,200 would have added 38 minutes to every restart. Each lookup now has a thread, and the start waits a second for the last.

Two real validators, and four other names with 4% of the stake. One honest name took 2 s to resolve, so its answer came after the start.

| until the first final block | before | now |
|---|---|---|
| the liars' server answers | 3.0 s | 3.2 s |
| it is silent | 43.0 s | 3.5 s |

### Liars could take every search

Lost peers were sought in the order of their indexes, from one budget. Two hundred keys that ack 1.5 to 2.5 s late are lost again and again. An honest peer behind them was sought 0 times in 30 s, and 6 times in the control.
The lost now take turns. A wrong guess: liars who are all equally late fall into step, and leave gaps.

### Two ways to stay lost, with no liar

Six endpoints went through drawn runs of restarts, moves, loss, cuts and delays of up to 3 s, and then had a calm network. One run of 600 never mended, and after the first mend five of 1,050 did not.

- **A move in the midst of a handshake.** The peer had gone on to the new session, and the mover had not. Its datagrams were taken, but only those on the newest session told where it was. Now any do, once the address is lost.
- **A probe that came late.** It said "I have lost you", after the one that said where. Nothing repeats that, so the mover had no address to name, and could never be introduced. Now the higher counter stands.

After both, all of 2,000 mended. Nine in ten took under 4.2 s, and the slowest 22 s, for searches back off to 20 s.

### A log that was cut back could spoil a share

The coder took up the open volume even if it had that share already. If the share was then [written again](../docs/design/archive.md#when-blocks-are-dropped) with a better certificate, both wrote into one draft.
The validator said that it held a share which was rubbish, until the scrub found it: for 8 s in the test, and for up to a round of the scrub on a real disk. The coder now leaves such a volume alone.

### One sender's pile held up a forwarder's other clients

Seed 77100717, one of 4,000 fresh ones, failed "transfers move" on 00293b5. Slow disks held blocks to 250, and a merchant's transfer stood behind 72,000 of one sender that could all be paid. The leader gives senders turns, but the forwarder did not.
Now piles and all else alternate. The first mend failed the same seed: what a leader had left of the pile came back at the head of the ordinary queue, in every window.

## What held

**No block is wanted in a passed slot.** A liar gave its last block to 42% at the last moment, the next leader among them. Its gang voted to skip before all others, and for the block before that leader alone. So the leader would build on a notarized block
in a slot that the others had passed. In six forecasts of 24 validators, at 10,000 and 45,000 a second and with the block held back by 250 to 550 ms, no honest leader was skipped and every slot was certified within 1,090 ms.
With the rule taken out it was the same to within 20 ms. They were all of one seed, and without collectors, which would favour the liar. The liar was not kept.

These were only read.

| tried | what stands in the way |
|---|---|
| a true root under a false `register` | a block is joined to its header before it is held, so it gets no vote. Its leader can have it fetched again and again, but only while timeouts are stretched |
| a vote shown by a peer with no log, to set a fence or vouch for a log | such an answer counts for nothing else |
| a skip vote in a slot that the chain has passed | it is a first vote like any other, and never before the fence |
| hurrying, by rushing three windows that are not final | the first final block ends it |
| a flood through go-betweens | its author had bounded that the same hour |
| a lower version, by one between | the stamps cover the versions |

## What is left

- **Promise 4 still breaks after a fault that spares pings,** [as the promises say](../docs/known-issues.md). Seed 77200648 fails so, with and without these mends: a liar's slot has no certificate after 2,096 ms. It was one of 6,150 fresh seeds.
- **The slow start goes by the last twelve blocks that paid anything,** and a liar's block can pay one transfer. Three lying windows and then a stall set it to 250, from which it needs twenty blocks. By arithmetic that takes five lying leaders in a row, or once in two hours at 19%. It was not run.
- **A pile that is spread over many senders** still stands in one queue with everyone else. A client that has waited 1.5 s turns to another validator.
- **The kernel's table of neighbours** holds 1,024 by default, and on a network of IPv6 liars can name more. That was not run. Nor is a network seen as our own if only a route, and no address, says so.
- **A forged source on our own network,** if the router lets it in, makes that address seem alive to a liar's link.
- **A second copy of a validator** takes over the links of one that is cut off for a second, and then both may vote. [The guide](../docs/guide/moving.md) says so.
