# The guardian

After every validator had approved a new issuer, the stolen key went on minting for 455 s, for a change waits for its boundary. Nothing could stop a holder's key at all.

## An order is a transfer of nothing

An amount of 0 was invalid, so it was free to mean something. An order has the target for its receiver, and a word in its reference. So it is signed, forwarded, packed, proven and listed by the code that there was, and a transfer gains no byte. The reference's other bytes are random: without them a second freeze could get the receipt of the first, from before a thaw.

It is free, or a guardian with no money could not act. Its own account is an ordinary one. To bar that from paying would let a proposal lock any account, and so would need a consent, as the issuer's does.

## Where the flag lives

| option | why, or why not |
|---|---|
| The top bit of the balance | It costs no memory and no look-up. But the supply must then stay below 2^63, which running chains have not promised. Every reader of a balance or a proof must mask it. And the issuer holds nothing, so it has no row: an empty account would have to keep a number |
| **A map of its own** | Rows, numbers and proofs of balance stay as they are. Each state holds the whole map by a shared pointer, and a block with an order copies it once, so a fork needs no undo. A checkpoint has it as a last field, and a snapshot as pages, only if it is not empty |

With nobody frozen, a transfer tests one length. Otherwise it tests two bits of a filter of 32 kB, and looks at the map only on a hit. The cap of 100,000 bounds the copy, and what a stolen guardian's key can make every validator keep. The issuer is exempt from it.

| the ledger's bench, 100,000 accounts, under callgrind | instructions to execute a transfer |
|---|---|
| before orders and nonces | 1,589 |
| nobody frozen | 1,632 |
| 1,000 frozen | 1,657 |

So the aim of no cost at all was missed, by 2.7% of the execution's instructions. Wall times on a crowded machine were 602 to 627 ns a transfer before, and 623 to 659 after, and are provisional. To move the order's branch out of line was not tried.

A proof of balance does not say whether the account is frozen. A freeze's receipt proves that it was, and a node's word that it still is.

## A thaw that comes late

The replay window stops a thaw that is sent again. It does not stop one that was held up while the guardian froze the account again.

| option | why, or why not |
|---|---|
| A counter of orders | The guardian would have to read it first, and two of its machines would collide in an emergency |
| The thaw names the freeze's id | It would need that receipt, or an unproven answer |
| **The thaw names the height that its signer had seen** | The client has that height anyway. The map keeps the height of the latest freeze, and a freeze of a frozen account renews it. A height to come is refused |

A freeze that comes late does undo a later thaw. That errs on the safe side, and has a receipt.

## A flood

One sender's flood is a pile, which light senders pass. But a stolen issuer can fund any number of light senders. So orders pass every queue: a stream's early refusal, a follower's and a forwarder's room, the forwarder's credit and pauses, and the leader's checks and turns. A leader takes any transfer of nothing for an order, and gives each forwarder 16 early checks in a window, so a liar gains little by it. An order still shares the server's turns among connections, and the wire.

On a devnet of four with blocks of 250, three programs minted with the issuer's key as fast as they were let, two of them at the guardian's own node. Each of 11 freezes was in the next block, as each of 5 was with no load, and nothing was minted after the issuer's. A flood of many senders was tried only in the forwarder's and the leader's own tests.

## A new chain

A chain begins with nobody frozen, so the file of `export` would have given a thief the money back. It lists frozen accounts as comments.

## Under faults

The scenario `freezes` of the promise check sends orders and nonces while a disk is emptied, a validator is cut off, and all are killed. Two runs broke no promise of safety. Both broke promises of time, B8 among them, on a machine so crowded that the lab called its times void. `money-limits`, which has the same faults and no guardian, did too. So its times are undecided.
