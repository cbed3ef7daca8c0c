# The guardian and nonces, attacked

A model that wrote neither attacked [the guardian](guardian.md) and [nonces](equal-payments.md) on real processes, on a crowded machine. It found no fault in validators or followers, and three in the program:
[810](bugs/bug-810-a-nonce-passed-for-a-height.md), [811](bugs/bug-811-an-export-that-genesis-refused.md) and [812](bugs/bug-812-a-dry-run-of-a-frozen-payer.md).

| tried | outcome |
|---|---|
| An issuer's day, by the guide: mint, freeze the issuer, a thief and the fee account, thaw, sign orders elsewhere, and read statements and `watch` | A freeze was in the next block. A held thaw was refused |
| Six validators and two followers, half of each on 0.3.0, were sent nonces, orders and copies of both. All were upgraded, and the chain took protocol 3, a guardian, and then another. Meanwhile a disk was emptied, a follower began from a snapshot, a validator was paused across a boundary, and all were killed | A separate replay held about 39,000 answers against 1,400 blocks, with 4,748 nonces and 397 orders. None was wrong. All eight nodes agreed on balances and freezes |
| Fifty old transfers with nonces, sent again and looked up where validators keep 48 blocks | The 25 that were paid had their receipts. Of the others 22 were `expired` and 3 `unavailable`. The program settled all 17 that it was given |
| 8,000 senders flooded blocks of 250 at two validators and a follower, whose 65,536 places were full. Then one validator was killed | Other transfers were told `busy`. Each of 42 freezes was final 2 or 3 blocks above the height at which it was signed, where it takes 1 with no load |
| The promise check's `freezes` with a fresh seed, and its orders beside liars, old disks and a long pause | No promise broke |
| The same orders while 19% equivocated, with a partition, bad links and a restart of all | No promise of safety broke. B5, B6, B8 and D16 did, in a run whose times the lab called void. They stay undecided |
| A guardian froze accounts up to the cap. Then a validator was restarted, and an empty disk and a follower joined from a snapshot | One more was refused, and the issuer was not. All six nodes gave the same answers for three accounts |
| TypeScript clients with one outside signer and equal orders, while the receiver was frozen and thawed and nodes were killed | 79 receipts, and 79 payments. Two clients paid one request once |
| Snapshots with 70 frozen accounts, in TypeScript and the program; then a succession | Proofs and sums were right, and the freeze outlasted the succession |
| `pay` with a frozen receiver | The other lines were paid, and that one once after the thaw |

A liar's junk of amount 0 was only reasoned about. It passes the leader's queue once it is checked, but is checked in its forwarder's turns, and tries are renewed on each tick. The Python client was not tried.

One test could fail by chance: it had a devnet of four refuse its genesis, with ports for one.

## What stays as it is

- A frozen fee account is still credited with fees, for those are no transfers.
- A snapshot holds the freezes, but `verify` and proofs of balance do not show them.
- In a statement's text an order is a transfer of 0, with its reference in hex.
