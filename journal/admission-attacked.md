# Forwarding and admission, attacked

A model that wrote none of [piles](hot-senders.md), [the flat outbox](flat-outbox.md), [passing on](short-windows.md) or [the compact stream](compact-stream.md) read them, and ran them on real processes. It found no wrong answer, and mended three ways to lose time: [690](bugs/bug-690-old-forwarder-taken-for-a-pile.md), [691](bugs/bug-691-single-requests-kept-streams-refused.md) and [692](bugs/bug-692-a-stall-made-a-shop-a-pile.md).

## What was run

A script drove a devnet of four with blocks of 500. One sender flooded, a shop paid 30 a second, fifty light senders 20, and a forger sent 500 in the shop's name. Binary and JSON lines were mixed, and chunks were cut anywhere. Each short path was restored and climbed, most with half signatures, and the receivers' balances were held against the receipts. The machine was crowded, so the times are provisional.

| beside that | what happened |
|---|---|
| a flood of 3,000 a second, and a payout of 1,500 lines | The shop's p99 was 0.9 s, with no `busy`. The payout took 6 s |
| a stall of 4 s | Bug 692. With its fix the shop was told no `busy` in two runs |
| a flood that lives for six blocks, pauses and a kill | 7,062 expired, and none of those was paid |
| a flood from 300 senders, on a starved machine | The payout was paid once, but all waited for up to a minute |
| nodes of 0.3.0 alone, and the new program's payout | paid once |
| two validators of each release, and a payout of 5,000 lines through one URL that deals them at random | Paid once. Four binary batches met an old node, and were sent again as JSON |
| the lab's `hot-senders` among seven, with blocks of 600 and two restarts | All 6,737 were paid, after 17 `busy`, with a p99 of 2.4 s |
| the same, and a liar's `funded-junk` | All 9,181 were paid, after 560 `busy`, with a p99 of 2.9 s |
| the first 45 s of `overspender` | p99 715 ms, 306 MB |

The whole of `overspender` and `floods` failed here, with their times void: syncs took seconds, or five threads of each validator waited for a core. So they say nothing of memory. Junk that is passed on was only read: it is well signed, so it gets nobody banned, and it is bounded for each window.

## What stays

- While a sender floods a node, its stream there was told `busy` for three in five copies of a transfer that was final. No promise makes `busy` definitive, a single request still gets the receipt, and the reference now says so.
- Beside a flood and restarts, other senders are still `busy` now and then. We suppose that the busiest of them pass their share of such small blocks, and did not trace it.
- A Byzantine forwarder can use both of its lines, and so has the piles' quarter beside its own turns. Any client's flood has that too.

## The tests that the change had touched

The test that replaced `a_transfer_does_not_wait_behind_another_senders_pile` is stricter. That of what comes back of a pile had gone with its file, though the rule had stayed, so it is back. The lab's floods ended a run at a refused connection, so none could go with a restart. They now wait for their victim.
