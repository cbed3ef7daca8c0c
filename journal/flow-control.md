# Flow control from validators' own queues

The controller has since [learned to see the network](levelling-off.md), and the courier's rules have been [replaced](late-is-not-lost.md).

**The problem.** The throttle judged a block by the time from its closing to its certificate. The leader sets the first and the wires much of the second, so liars steered it and slow links
looked like overload. It had a dozen fractions, and other rules above 128 validators. Its last commit is 5457c2e.

**Options.**

| signal | against it |
|---|---|
| the lag from a block's seal to its execution | It cancels the wires, but the leader can send the seal early. |
| a queue's length, with a multiplicative decrease | A liar's burst makes a queue on any machine, and decreases add up. |
| **the throughput while a queue stands** | None that we found: whoever made the queue, that is the machine's speed. |

Each validator runs the rule for itself and reports only the result, so a leader needs no history, and a healthy chain sends no reports. A network that drops makes no
queue that we can see. Only there does a plain decrease remain, when two leaders' blocks in a row lose a third of their pieces.

Forecasts, 16 validators, seed 11, both sides with the lean pieces and the witnesses:

| case | the throttle | reports |
|---|---|---|
| workers ten times slower, 66,000/s offered: in blocks, a second | 19,700 | 32,400 |
| thirty times slower, 30,000/s offered | 8,700 | 8,800 |
| 24,000/s and a partition of 10 s: p99 from 6 to 8 s after the heal | 26,111 ms | 823 ms |

No slot took over 820 ms in any of them. The slow machines carried only 28,500/s when offered 30,000: a leader also checks what is forwarded to it, and its first block suffers.

**Deadlines.** A block that had closed and was being checked used to get 260 ms more, and a slot's time counted only from our own last vote. Both were the leader's to steer, and are gone. Δ_timeout went from 600 ms to 480, and the
header now travels with the seal so that a fetch takes one round trip. The [sum](../docs/design/flow.md#the-longest-slot) does not fit two seconds without all three.

**A hole that a seed found** (1700). Late notar votes wait up to eight slots to go to all, but a validator had finished asking for the one-round certificate after three. Its last ask now comes after them.

**Forwarding could bury the chain.** On links that were just full (20 validators, 5,000/s, 13 Mbit/s; forecast), one timeout was followed by 2.7 million resent transfers, and 39,000 were never answered. The
courier began afresh with each leader. Its opening credit now falls while leaders lose most of what it sends. The same run resends 90,000 and answers all, though with a p99 of 11.5 s and eight honest leaders skipped.
**That did not last.** With the later changes the same run leaves 30,000 to 55,000 unanswered again, with up to 34 honest leaders skipped in a row. Resent transfers still compete with pieces for a full link.

**Room was first measured over 100 ms,** which [was too little](first-blocks.md).
