# A proof of freshness

`pay` says `unpaid` only while the chain is just past a period's end. Lying nodes can replay that moment, and a clock that has gone back agrees with its dates ([bug 233](bugs/bug-233-unpaid-on-a-liars-word.md)). Only an answer to the client's own random number tells a replay from the present.

| option | why, or why not |
|---|---|
| The node pays itself 1, with the number as its reference | A drill took 0.4 s and 1.6 kB. But every node needs a funded key on a public port. Strangers then spend its money, at a fee a block even with numbers batched, and no running chain has such keys. Not built |
| The sender pays itself 1 | No new route, any node will do, and whoever asks pays. But an empty account cannot, which is a usual reason for `unpaid`, and nor can the issuer |
| Validators sign a read barrier with the number | Free, and one Ed25519 signature costs a validator less than checking a forged transfer, behind a barrier that is already paced. But the client must reach a fifth of the stake: one validator of the devnet's four, and 240 of 1,200 |
| A node gathers those signatures from its peers | It would reach everyone, but adds a message between validators, and any stranger could make all of them sign. Not built |
| A root of numbers in each header | Free for all, but a change to what is valid, which protocols 1 and 2 would lack. Not built |
| **Signed barriers if they suffice, and else the sender's transfer** | Small chains need no money, and on large ones the user has a remedy: put the least balance and a fee in the account |

The quorum has since [become 60%](bugs/bug-513-retired-key-attested-a-height.md), because a fifth of a past committee may have left. A fifth of the stake includes an honest validator, whose barrier covers every block that was final before the challenge. So the lowest height that a fifth has signed at or below is an upper bound, and a liar's high height holds nothing up. A receipt bounds it by the block before its own.

The run tries the barriers once before it waits, so that the margin after the period's end has room for one question only. The answer's height, plus the slots since the question by the monotonic clock, must be inside that margin. That replaced the unsigned barrier and the survey of heights there.

**The date is still checked.** Without it, a fifth of a retired committee's keys could answer for an old epoch, where a false date takes 60%. So a wrong clock still leaves lines `undecided`. To waive the date for a receipt, or for 60% of the stake, would be sound, and is one more rule for a rare case.

**No cheap way for one node to gather the signatures.** The answers of a read barrier are authenticated by the link, and votes name no challenge, so nothing that a node already has convinces a third party.
A sound way is to batch: a round's nonce is the Merkle root of the waiting challenges, and each peer signs that with its height. Rounds are paced, so strangers could cause at most one signature for each asking validator in 1.2 s, about 1,000 a second among 1,200. The answer would be 240 signatures, about 24 kB.
That is a new link message and a new proof, for a sender whom one fee and the least balance would serve as well. Not built, so on a large chain an empty sender ends `undecided`.

**Cost.** Where the barriers fall short, a run that ends with unpaid lines spends up to three fees, and says so first. Liars can make it spend those. With an empty sender, or the issuer, such a run ends `undecided` where it said `unpaid`, and so it does at nodes of 0.3.0.

## Details of the design as built

A transfer that is still on its way does no harm. A payout's transfers expire at fixed heights, the genesis's replay window apart, so every run of an id signs the same transfer, which the chain takes once.
At each such height a run pauses for about 7 s, and searches the blocks before it. If the slot has become longer than the genesis's, it also waits until the next such height is within the replay window: up to 102 s more if the slot has doubled. A line is called `unpaid` only then, so a run that lacks funds or stays declined waits, usually for one to three minutes.
Lying nodes could be hiding later blocks, so validators with 60% of the stake must then [sign a random challenge](../docs/reference/api.md#up-to-date-reads). If `--api` names too few, the sender pays itself 1 instead, for one fee a try.
If it cannot, or the last block's date is over about 3 s from your clock, the line stays `undecided`.
