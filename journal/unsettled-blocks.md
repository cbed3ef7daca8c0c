# Blocks that only liars know to be final

**The problem.** A restart gave back only the oldest 2^21 transfers of the blocks above the last final one, which is 88 full blocks.
The limit was meant for a damaged log, where the rest of a long chain lies above the tip. We had assumed that a sound log holds only
a few such blocks. But liars choose how many. With 22% away, 19% can vote for every block and keep their final votes and certificates.
After 45 s of that and a power cut on all, blocks with valid receipts were on every disk and in no validator. A store test got 88 of 100
full blocks back. The simulator never saw it, for its disk had no such limit.

The same liars also chose how much a running validator held: 6 MB for each full block, so 15 MB more each second, and a layer of
state that every later transfer must look through. These figures are reckoned, not measured.

| option | bounds | why not |
|---|---|---|
| give back all, and no more | nothing | memory runs out, and then does so again at every start |
| leave bodies on the disk | bodies | each block's state stays, and so does the look through the layers; finality would wait for reads |
| limit the transfers on the chain that we vote for | one branch | a skipped block is held too, and each lying leader can add four full ones |
| limit the transfers held, on all branches | all | liars can fill some validators' room and not a leader's, whose blocks are then refused for good |
| stop voting beyond a limit | all | only a new block can become final without the liars, so the chain would never resume |
| **empty blocks beyond 64 slots** | all branches | chosen |

A limit in slots needs no accounts, and two validators differ on it only while they differ on the last final block, which gossip mends.
It allows 64 full blocks, about 400 MB, and more only where a leader equivocates and several blocks of a slot gain a fifth of the votes.
It takes 16 windows in a row with nothing final to meet it. Transfers that came after that could not have had a receipt anyway.

A block with transfers waits and is not refused, for its leader may have heard of a final block first. Nor can the rule strand a certified
block. Such a block had notar votes from over 20% of honest stake, more than may crash, and those validators know a final block near enough to it.

The store now needs no limit for a sound log: it gives back what the validator held. After damage it leaves out only blocks in slots that the
log itself calls decided. The simulator's disk calls the same function.

**What still grows** is a header, votes and certificates for each slot, for as long as the liars and the absence last.

**What ran.** `recovered_weight` in the simulator, with power cuts after 50 and 147 s, and the store's `unfinalized`. Both fail with the
planted bug `recovery-limited`. No real processes were run through this attack.

Of 300 drawn sieges, only 2 found that bug by its outcome, a stall after the power cut, and seeds 0 to 999 did not. So the oracle now asks
at each notar vote whether a restart would give back the block and its ancestors. That needs no power cut, and 3 of those 1,000 seeds fail.
