# Readers and retired keys

**The problem.** In 0.3.0 a reader believed any past committee's certificate, and then asked its other nodes whether they had the same block. Offline nobody could be asked ([424](bugs/bug-424-verify-passed-a-forged-receipt.md)). A follower that had not heard of the change asked nobody ([422](bugs/bug-422-a-follower-took-retired-keys-blocks.md)). And the vote passed a forgery whenever the honest nodes were down ([264](bugs/bug-264-retired-keys-forge.md)).

**The rule now.** `FinalityProof::verify` refuses a retired committee's certificates. A reader only says which epoch is the present one (`Verifier::present`), and which blocks it has tied (`Verifier::has_tied`). A path that forgets the tie gets `Untied`, and so fails closed.

## Getting the tie

| option | cost | verdict |
|---|---|---|
| Put the tie into every proof that a client returns | Without a root of history, a stream of n blocks carries n²/2 headers | Only for a receipt that is looked up, and up to 4,096 headers |
| A path to the root of history | One small request for each block | Taken wherever a root covers the block |
| Walk down once from the next committee's first block, and keep an id for every 256 | Each header comes twice, from whichever node is asked | Taken for the rest. The walk is shared among nodes, for a hash is true whoever gave it |
| Keep the vote as well | 227 lines, and waits of nine slots for each old receipt beside a dead node | Deleted |

A stream returns the node's own certificates, so a follower stores what validators stored.

A height needs no tie. If the keys are honest it is true. If they have retired, the chain has passed every height of their epoch. So signing never waits for a tie.

At first a committee that was replaced by less than 40% was still believed by its signatures. We thought that forging its blocks took over a fifth of the present stake, and [were wrong](retiring-every-committee.md).

## Between the announcement and the boundary

The old committee must be believed then, and no tie exists yet. But its keys can replay that time for ever. Bug 264's page has three attempts that failed, each of which asked a clock to excuse silent nodes.

| option | why not |
|---|---|
| A known change counts as begun | No receipt for seven minutes. It is the rule offline, where nobody waits for a payment |
| It has begun only when a node proves that | A forger that hides only the boundary is believed for ever |
| Go by the announcement's date | We built this first, and then read that it had been broken before: retired keys can give the true change any date. A change from a file now has no grace at all |
| A majority must confirm each block | A client with one node has no majority to ask, and one with two stops when either does |
| Require signers that stay on | It proves that the block was proposed, not that it is final, and there may be none |

**The choice** is a grace on the reader's own clocks, in `client/src/grace.rs`. It begins when a node tells of the change, since that node could as well have hidden it. Every height that is proven, and every survey of the nodes, can only shorten it. Only a healthy majority of at least two, which names the same boundary, can extend it, and that survey waits for the slow, because the leavers may be a majority of the list.
The longer of the monotonic and the wall clock counts, so a machine that was suspended does not resume its grace.
`restore` has no such limit. It is needed in just such a stall, and the validator ties each block by itself.

**What is left.** The grace outlasts the boundary by up to ten seconds, or with one node by as long as the blocks that were left when it last heard a true height. A reader whose honest nodes all lag gets a longer one from them. Keys must leak within that time, and the reader must hear no honest node that is up to date. In 0.3.0 honest nodes that were `busy` stopped such a forgery, and dead ones never did. [The attack](readers-attacked.md) narrowed this, and limited the majority to a day, and [later](bugs/bug-492-a-majority-revived-a-retirement.md) to twice the time that a change takes.
A committee that only the sum of several changes retires is believed until the reader learns that the last has begun, or its grace ends.

## Asking everyone first

A client already did, but a survey that heard nobody counted as done. It no longer does. It still ends at a healthy majority, for otherwise one silent node would cost every run of the program 3.6 s. A follower starts seldom, so it waits for all.

## Renewal

`forged` is said only when a node proves another block at that height, or the file fails by itself. The headers of a renewal are held in memory, so under protocols 1 and 2 a receipt from a year before the change is out of practical reach: 79 million headers. The first change under protocol 3 ends that, since its root covers all earlier blocks.
