# The one door in TypeScript

**The problem.** `verifyReceipt` said "valid" of a receipt that retired keys had forged, and online the client put such a block to a vote of its nodes. [That vote](bugs/bug-264-retired-keys-forge.md) lost when the honest nodes were down or few, and held true blocks back beside a busy one.
The TypeScript client shares no code with Rust, so it needs [the same rule](the-one-door.md) a second time.

**The choice.** Every check of a block takes a `Verifier`, which says whether good signatures prove it. There are three.

| verifier | believes | used for |
|---|---|---|
| `offline` | no committee that the latest known change retires | all `verify…` functions |
| `Ties` | the same, once that change has begun or is overdue; and each block that it has tied | every read from a node |
| `bySignatures` | retired keys too | proofs of changes, heights, and what is tied afterwards |

So a read that forgets to ask for a tie fails, and does not pass. The vote and its list of outages are gone.

| option | why not |
|---|---|
| Check the signatures, and tie afterwards at each call | A call that forgets it passes a forgery |
| A mark on the chain, for tied blocks | An offline check would pass what it could not pass after a restart |
| Remember tied blocks by hash | It needs a bound, and a page of a statement can pass any. A weak set of the answers' own objects needs none |
| Ask only the block's own node for the tie | A follower that began from a snapshot may lack it. A tie proves itself, so any node may give it |

**What went wrong on the way.**

- A majority of healthy nodes in the earlier epoch renews the time for which a change counts as pending. Our first draft counted nodes that had never heard of the change, and took a forged receipt beside two stale ones. Now each must name that boundary.
- The question for the epochs ended once a majority had answered, and leavers can be that majority. While a retirement is pending it now waits for every node, as in Rust.
- A change from a file first counted as pending by its announcement's date, which retired keys can choose. It now has no grace until a majority grants one, and each proven height shortens that, [as in Rust](readers-and-retired-keys.md).
- The walk down the headers fetched whole pages of 256, which a follower from a snapshot may lack. It now stops at the wanted block.
- `renew` before the boundary waited for a busy node until its timeout. It now fails at once, and names the height.

**The cost.** From a retiring change's announcement until its boundary, a new receipt is `Untied` offline and cannot be renewed. A block that no root of history covers takes every header up to the next committee's first.

**What remains.** Retired keys can hide the change from a client that does not know it and hears no honest node. If they hold most of its URLs, they can hide it by answering first, and call a known one pending while no honest node answers. A trusted hash ends both.

**The tests** are `retirement.test.ts`, and the vectors `retirements`, which lie one unit of stake to either side of the line.
Five tests of the vote in `learning.test.ts` went with it. In their place, seven kinds of read each refuse forgers who are in the majority, and take a true block beside a busy node.
