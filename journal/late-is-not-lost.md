# Forwarding that does not multiply

**The problem.** When 1,200 real validators collapsed, 899,000 of 1.4 million transfers had been taken for lost and sent again. The courier gave each datagram a
deadline, so a leader whose answers were 40 ms late was sent everything twice. A leader also answered every forward, ahead of its own pieces. A liar with 1% who sent it
400,000 empty ones a second had a tenth of the honest slots skipped ([`empty-forwards`](../scenarios/empty-forwards.toml)).

All figures below are forecasts, one run each.

## Answers

| option | against it |
|---|---|
| answer only forwards that bring something new, and others from a budget | One junk transfer in each makes it new. Not built. |
| one budget for all answers | Liars with several keys would use up what a heavy, honest forwarder needs. Not built. |
| **answer each forwarder once in a while, for all that it has sent** | An answer waits: up to 2 ms among 16, and 150 ms among 1,200. |

`empty-forwards`, seed 1, went from a p99 of 4,354 ms and five honest leaders skipped to 917 and none.

**A wrong guess.** We first capped the wait at a tick (7367ab1), thinking of floods only. But among 1,200 each forwarder sends a datagram about every other tick, so nothing was merged, and the
leader sent some 30,000 answers a second. On machines that can send 40,000, that alone filled its queue: a count of what was dropped showed 55 to 84% of each last slice lost at the leader, in seven slots running.
With the wait in proportion to the number of forwarders (521329c), five slices lost over 15% in those first seconds, and no last one did.

## Loss

Since each answer repeats the earlier ones, a gap in it means a loss, and silence needs only one datagram to find out. QUIC does the same. In `forecast-shared-overload` 25,600 transfers of a million were sent again as lost.
A datagram could at first be overtaken by only 10 ms. With 30 ms of jitter on the wires, 200,000 of 1.5 million were then sent twice, so it is now 40, and 1,300 are.

## What was deleted

- **Sending to both leaders** near a window's end. Since [the early start](early-start.md) the copy takes a place in the next block.
- **"Enough for its turn"**, by which a forwarder went on to the next leader early. With twice the load that blocks hold offered to 16 validators for 12 s, every block was full without it.
  The leader now says how long its queue is, and one formula gives the pause. Its price is that what a leader holds at its window's end is sent again: 677,000 transfers of 1.5 million in that run.
- **`CREDIT_STEP`**, which shrank the credit after a leader that lost much. It did have a job. Without it, 20 validators on links of 5 Mbit/s lost 27 leaders in a row, each buried in forwards.
  The credit now follows the limit on blocks, and [that halves while nothing becomes final](levelling-off.md), which does the same job.

**Kept: sparing the validators at the leader's address** from relaying. With 1,200 validators offered 66,000/s on machines of 40,000 datagrams a second (seed 4120), the chain carried 46,246/s with
it and 36,858 without. Leaders' machines dropped 305 of the pieces that they dealt, against 9,768, and without it an honest slot was skipped.
