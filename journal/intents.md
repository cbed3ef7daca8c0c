# Changes without a mailing list

**The problem.** Among 1,200 a change needed up to 960 approvals, each a file that a person sent to another. Any other change voided them all. An upgrade also needed 1,200 restarts in agreed turns.

## Say first, sign last

The first design had a validator sign as soon as its operator spoke, gossip the signature, and sign again after each change. We attacked it on paper, and it lost.

| option | verdict |
|---|---|
| Sign at once, and gossip the approvals | An approval cannot be recalled, so nothing could be withdrawn. Liars with 19% could enact on 41% of honest approvals, past the guard of 80%. Each validator would check 1,200 signatures for each intent after each change |
| Gossip sums | Sums that overlap cannot be merged, and a bad one names no culprit |
| Put intents in blocks | It changes what is valid, so it could not bring a chain of 0.3.0 to protocol 3 |
| **Say it unsigned, and sign only on hearing enough of the stake say the same** | Chosen. The links already show who speaks. Readiness for a protocol is then one more intent, and needs no mechanism of its own |

The thresholds are those of `enact`: 60% of the present stake and 80% of the coming, and 80% of both for a later protocol. So any honest signature shows that 80% claimed to be ready, and at most 20% is stopped. What is valid has not changed.

Signatures can be summed only if they are of the same `expires`. So it is the second multiple of 256 ahead, which also bounds what a withdrawal can leave behind: 512 blocks, and only if the threshold had been reached.

## What it costs

| | each validator, among 1,200 |
|---|---|
| no intent | no datagram, no signature |
| one to eight, and an upgrade | 20 datagrams a second of at most 300 bytes, so each peer is told once a minute |
| once one has enough | a signature every 256 blocks, and a datagram each window, to one member drawn by stake |
| that member | one sum. 240 forged approvals made the same code take 3 s [for `enact`](changing-the-committee.md). It runs on the thread for snapshots, once for each forger, who is then banned |

The first two rows are counted by a test in which 19% send junk, and the rest is arithmetic. A word takes the place of its sender's last, and is never answered. What others intend is fetched only once 20% say it, which liars alone cannot.

## Keeping its meaning

"Sign again after each unrelated change" hid the question of what is unrelated. Each of these would have enacted something that nobody said:

| the intent | the change in between | it would have |
|---|---|---|
| raise bo from 20 to 30 | bo gets 50 | cut bo's stake |
| remove bo, who is dead | bo gets new keys | removed a live member |
| set the fee to 5 | it passes, and later the fee goes to 7 | gone back to 5 |
| raise `max_supply` | another issuer | let a stranger mint |
| admit di with 10 of 1,000 | the others are scaled down to 20 | given di a third |

So an intent names the epoch that its operator saw. It lapses if a later one touches the same member, name or address, any rule of money if it has one, the slot or the block limit if it has either, or the protocol. One that names a stake also lapses when the total moves by a tenth. That is a function of the chain, so no record of "done" can be lost.

A withdrawal is not on the chain, and a backup would undo it. So a validator sets its intents aside at any start at which [its anchor does not vouch for the log](bugs/bug-830-a-backup-brought-an-intent-back.md).

## When the protocol switches

The first design waited a day at 90%, or two weeks at 80%. We kept one threshold. With everybody ready, nobody is left to wait for, so the wait is one activation delay, which lets the last operator go back. Otherwise it is 200 of them, 23 hours. Liars can force the long wait, and cannot shorten it. The blocks are added up and not counted in a row, or one restart at 81% would begin the day again.

`enact` asks for the history of blocks at 20% of the stake, of nodes that its user chose. Here liars may claim it, so it takes 40%.

Followers and clients have no say, for anyone could pose as a thousand. Their operators withhold for them. That is a setting and no command, because it must hold from the new program's first start.

## A moment to restart

"Not about to lead, and 90% is heard" fails when all run it at once, for all see the same. Fixed turns fail a large validator, which is free for 52 slots in one turn of 40. So a validator goes just after its own window, where each of its gaps begins, or in one window of 128 that its place among the stake gives it. It is a command that asks the public API, because the validator that is to be restarted runs 0.3.0.

## The rolling upgrade

`tools/compatibility/check_rolling_upgrade.py` started 100 validators of 0.3.0 on loopback, with their data in memory, under 1,007 transfers a second. Every operator then ran `await-restart` and the restart, all at the same moment. Five payments a second were timed, from the start of `tidewater transfer` to its end.

| phase | blocks | payments | p50 | p99 | worst |
|---|---|---|---|---|---|
| before | 51 | 97 | 272 ms | 477 | 477 |
| the restarts, which skipped no slot | 513 | 1,015 | 312 | 653 | 920 |
| the wait, and the switch to protocol 3 | 334 | 661 | 325 | 641 | 744 |

That is one run, of a build without LTO, on 32 cores that compilers kept busy. So the times are provisional, and they hold no distance. The replay window was 32 blocks, which makes both waits an eighth of the default.

We guessed that the simulator's first failure with intents would be theirs. Seed 79,000,062 showed [bug 801](bugs/bug-801-peaks-only-at-the-boundary.md) instead.

## What is open

- New keys have no link, so an intent that gives them over 20% is refused. Replacing one key of four still takes `approve`.
- An issuer's consent is for one epoch, so that intent lapses at any other change.
- With over a fifth of the coming stake silent or unwilling, only `enact --force` passes a change.
- An old copy that lacks nothing of the log keeps a withdrawn intent until that expires.
- The wait for stragglers is counted in memory, so a restart begins a validator's own again.
