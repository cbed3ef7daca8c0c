# One rule for the standstill

**The problem.** Attacks on 25def5c halted the chain in three ways, and each was a short cut with nothing behind it.

| halt | cause |
|---|---|
| 398 s with nothing final (`discord`), and minutes after an ordinary fault (`hiccups`) | Each validator paused leaders by its own timeouts. With 39% silent, one who has paused a leader that the others have not keeps its blocks from finality. |
| for good, in 13 seeds of 40 (`hidden_parent`) | A block had the votes for SafeToNotar, but those who had skipped it did not know that its parent was certified. Nobody asks for what it does not know that it lacks. |
| 8 blocks in 1,300 s, with syncs of 900 ms | Witnesses waited for a sync inside a fixed deadline. Timeouts did not grow for ten minutes, since pings were prompt, and then the first final block reset them. |

## No pauses, and four slots

A schedule must not rest on private timeouts, so pausing went (e8817e0). Windows of two slots [had needed it](window-length.md), and cost a large committee
a slow first block twice as often, so they went too. Liars now cost more time. One could pass over poor leaders by a rule that reads only the final chain. We did not try that.

## The rule

[protocol.md](../docs/design/protocol.md#the-standstill) states it: offer all that we hold since the last final block, want what that names, and let timeouts grow.

**Offering.** The white paper sends everything to all. Among 1,200 that is a million datagrams for each that a validator holds. We thought of offering only a list of claims, for the peer
to ask back. But liars could then choose whom we ask, and two validators could answer each other's lists for ever. So the certificates themselves go, 16 slots of them to one peer every 140 ms.

**Wanting.** Every block that any vote names would be 228 false blocks a slot, from as many lying keys. So it is those with a certificate or the votes for SafeToNotar, their
ancestors, and, while timeouts are stretched, the one that the leader votes for. Without that last, a block that was lost just before a heal is waited for to the end of a long timeout.

**Growing.** Two designs were built.

| | grows | is reset | result |
|---|---|---|---|
| a count (4869f63) | by 25% once failed windows outnumber timely ones by five, final blocks or not | when a validator is newly prompt, and our disk is quick | Seed 372 of the first 1,500 broke the two seconds. Heavy loss had grown the timeouts while pings looked well, and a liar led just after the heal. |
| the paper's (bbeaaca) | by 5% a timeout, after 10 s with nothing final | when pings turn prompt, or a validator returns | Kept. |

A fault that spares pings ends unseen, and a lying leader looks like a slow one. No rule can then both grow and keep the two seconds. It can only make that rare, by growing
slowly and only when nothing at all is final. A reset on prompt pings alone never grows under such a fault, which was the ten minutes. A reset when pings *turn* prompt is for liars to trigger, by coming
and going. Hence one stretch for each state of the pings.

## A heal that pings do not show

Seed 77200648 lost all seals for 110 s. After the heal two blocks were final at once, and their lying leader then kept the third for over 2 s, for timeouts shrank by only 5% a window.
From a hundredfold that is eighty windows. Two more signs of a heal now reset the stretch for prompt pings.

| sign | why liars cannot halt the chain by it |
|---|---|
| A block that we voted for is final within the plain timeout. | Each reset costs a final block. It is not the first final block that resets, as on 25def5c: with slow disks or wires none is that quick. |
| A validator returns that had answered and then [left](votes-attacked.md#stake-that-leaves-late-is-not-seen-to-return). | It counts once for each key in a standstill, so a key resets them at most twice, where it was once. |

What is left is a liar who leads between the heal and the first such block. If a fault delays only what leaders send, the rule must wait long for a leader, and a liar can imitate one
exactly. So a rule can only choose which to give up. We thought through these, and [later took the first](bugs/bug-39-unseen-heal.md):

- **Growing only after many minutes while pings are prompt** turns one long slot after an outage into minutes more of outage.
- **Stretching only every other window,** or only for a leader whose slices keep coming, leaves the liar those windows, or a trickle of slices.
- **Growing only while no block is notarized** fails where each leader is late for just one validator who is needed.

## The rule alone

The mends were taken out with the planted bugs `parent-unwanted` and `word-waits-for-sync`. The disks are forecasts of 10 validators on five continents, at 20/s for 1,300 s, one run each.

| | neither | the rule alone | with the mends |
|---|---|---|---|
| `hidden_parent`, the holders dying: seeds of 40 that stall | 17 | 0, and no slot over 2 s | 0 |
| syncs of 900 ms: final blocks, and honest leaders' windows with a skipped slot | 8, on 25def5c | 694, and 317 | 1,928, and none |
| syncs of 500 ms: the same | | 1,452, and 363 | 2,603, and none |

On 065d729, with the two further resets, the rule alone made 664 and 1,436 blocks. So it keeps the chain alive, and no more: timeouts stop growing as soon as a block is final every ten seconds. On `discord` the slowest outcome now takes 1.1 s. On `hiccups` p99 is 1.2 s
once the faults are over. While they last, under 60% of the stake is well, and the slowest outcome took 6.4, 7.7 and 14.3 s on three successive commits. **The last misses that scenario's limit of 10 s.** On two later ones it was 5.6 and 10.4 s.

In `forecast-shared-heal`, 1,200 validators had a slowest outcome of 659 ms after the heal. Their machines dropped 1.3 million datagrams in the run. The votes in play still go to all every 260 ms
of a stall, and that is the part of the rule that grows with the committee.

## Asking less

In a collapse, 1,200 real validators had asked for votes 28,316 times. Forecasts, on two or three seeds each:

| the wait between asks doubles | 40 validators, 39% silent, 10% lost: slowest certificate, ms | 200 on machines far too slow: asks |
|---|---|---|
| never | 1,142 to 1,197 | 11,140 and 12,006 |
| while anything is overdue | 1,548 to **2,066** | 7,835 and 7,207 |
| only while the controller of flow finds overload | 1,078 to 1,262 | 9,465 and 7,828 |

The last is kept. Since then the wait also starts afresh for each slot, which gives back some of that saving. None of the three ended that collapse: asks are a small part of it.

## Wrong guesses

- Fetching the leader's block only if no piece of it had come. One that was cut off half-way was then repaired too slowly, from peers who lacked it too.
- That fetch was the first that a liar could start alone. A block with transfers too far beyond the tip got in if its body beat its header, and halted the chain (seed 7416234, mended in 5c14e25).
- A leader that fell behind finality for 20 ms, as all do when a long standstill ends, threw away the block that it had begun. The others waited out a stretched timeout for it.
- Our first tests of growth and of the heal passed with both taken out. Long wires alone left a near majority fast enough, and the liar resigned before any timeout.
