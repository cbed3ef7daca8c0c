# A payout's identity

`pay` took missing files for a new payout. [Five rounds of patches](bulk-payout.md) added notes in the home folder, and each review found another way to lose or mistake them: bugs 230 to 233.
No file can mend that, for a machine that has gone back looks just like one that is to pay next month's wages. The difference must be in the command.

| option | why, or why not |
|---|---|
| More notes: under the path as typed, and stop at any failed read | It mends the cases that were shown, and not a restored machine. Not built |
| Keep the command. Derive an identity from the journal's name, and mark it by funding an address | Each payout would burn a least balance and an account. A name is a path, which links and moves change. And an empty marker is a node's word. Not built |
| A plan file, made by a command of its own | It is one more file to lose, and a script would make it anew. Not built |
| **An id in the command** | It holds the first height, the first expiry, 64 random bits, and a checksum that also covers the chain, the sender and the rows |

Every transfer follows from the id and the file, so the journal is a cache. The search that only a restored journal needed now runs in every payout. The argument of the periods is unchanged, with the id for step 0.

| choice | why |
|---|---|
| The id marks each signature | A reference is the user's, and an expiry has few values. Only the signature has room, and a block keeps it. The salt is hashed into Ed25519's secret prefix, so the nonce is as secret as before, and validators see nothing new |
| A line that is found counts, with no question | Its signature proves whose it is. An equal payment made in another way no longer stops a run, and does not count |
| A journal with an id is not run without it | It may be last month's |
| No id gives status 2, and with an id no failure gives 1 | Status 1 said that no earlier run had sent anything, which missing files cannot show |
| A journal of 0.2.0 signs plainly, and keeps `--restored yes` | Its transfers may be on their way, and an equal one may be another payout's. Two such payouts can still share a transfer |

## What it costs

- A script has one more step. One that makes a new id at each retry pays again, as one that chose a new journal name did.
- An id that has waited must read the blocks of its wait.
- A first run with an id that lacks funds waits for a period's end, since another run may have signed. The dry run that makes the id refuses at once.
- The id and the marked signature can never change. `an_id_gives_the_same_transfer_in_every_release` holds them.

## A search that reads no blocks, not built

In each later period a run could pay one of its two largest unpaid lines first, and sign the others only after that receipt. Two proofs of expiry would then rule out a whole period, at about a megabyte however full the chain is, and no slow link would be outrun.
But it adds a wait for finality to each period, which in a short window leaves time for one line. One declined line would hold up all. And it is a second rule on which paying once depends, which journals of 0.2.0 do not keep.
