# A succession by hand

With 45% of the stake gone, a drill on 0.3.0 found no way on, and no command to get the balances out. A programmer had to replay the blocks and launch a new chain, on which old receipts were "forged".

## Which block to build on

The lost may have given a receipt for a block that no survivor knows to be final. With `L` lost:

- One round takes 80% of the notar votes, so survivors with 80% − `L` voted for it. That is over half of them.
- Two rounds take 60% of the final votes, so some survivor cast one if `L` is under 60%, and it has logged the notarization.

So the succession builds on the highest block with either, and needs over 40%. That is also what decodes the archive. A block that was not in fact final becomes so, which harms nobody: its transfers were signed, and no proof of their expiry can exist.
The votes must not change afterwards, so `testament` leaves a file that stops `run`.

## What the first design had, and this has not

| | why not |
|---|---|
| Padding to a volume's end | Blocks that no leader made would need rules in every reader. Instead a volume belongs to the epoch of its *last* height, which is the same at any other boundary |
| Approvals by 80% of the survivors | Under a trusted hash nobody checks signatures. Each survivor works the change out for itself, and consents by taking it |
| Merchants' receipts as evidence | They add something only beside liars, and then no honest survivor may hold the block. `renew` shows afterwards whether one was lost |
| A kind of `Change` | It could then be put into an ordinary proposal. The boundary's hash is a field of `EpochChange`, which no block may announce |

The validator needed almost nothing. A boundary block that is not yet final, and is committed with the next epoch's first block, already existed for suffix blocks.

## What is left

A stall during a change has no succession: the announced epoch and the succession would be rivals, which halts validators by design. That includes a new committee that never runs. `export` remains.
The simulator draws no succession, and the lab's checker cannot read one.
