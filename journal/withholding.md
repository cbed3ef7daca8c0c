# Leaders that withhold

**The problem.** With 19% of the stake withholding blocks, pieces and votes, and 20% crashed (`bench-liars`, even seeds),
p99 was 4,009 ms on real processes, and 7 slots of 203 were irrevocable only after 2 s.

## Where the time goes

`forecast` plays the same scenario in simulated time, and shows each slot. All figures here are from it, unless said.

- A withholding window takes 0.4 to 1.25 s to get its skip certificate. The slowest are those where the leader goes quiet,
  and then hands its last slice to some. That stops their clock for a quiet leader, and they wait the full slot and 600 ms.
  With 61% voting, the certificate needs every one of them.
- The next honest block closes within about 150 ms, and takes 400 to 500 ms to be final in two rounds. So one liar makes the
  oldest transfers wait 1.5 to 2 s.
- Each further liar in a row adds 0.7 to 1.2 s. With a fifth dead, nearly one live window in four is a liar's, and a minute
  usually has such a run. The same code gives a p99 of 1.5 s or 4.5 s, by the seed's order of leaders.

## What was tried

All are in 8938d43. 16 validators, 500/s for 60 s, the even seeds from 2 to 200. About 20,000 slots in each row.

| | p99: mean over seeds | median | worst | slots over 2 s | honest windows lost |
|---|---|---|---|---|---|
| before | 2,161 ms | 1,964 | 4,451 | 327 | 3 |
| A: vote skip once over 40% have | 1,992 | 1,858 | 3,858 | 275 | 4 |
| B: once over 20% have, if the leader left a slice out | 2,010 | 1,866 | 3,826 | 280 | 3 |
| **A and B** | **1,926** | **1,856** | **3,777** | **232** | 4 |
| C: those, and a short second block after a gap | 1,910 | 1,779 | 3,751 | 238 | 5 |
| C, and sending a doubtful block's transfers on sooner | 1,904 | 1,780 | 3,754 | 234 | 5 |
| that, and sending to the next leader after 260 ms of quiet | 1,900 | 1,772 | 3,757 | 234 | 5 |
| C, and 320 ms of patience for a leader that has failed before | 1,806 | 1,694 | 3,646 | 152 | 5 |
| C, and skipping such a leader ahead, for good | 1,306 | 1,186 | 3,537 | 40 | **14** |

A and B stay (4303eb2). Neither lets liars alone end a window. Among over 96 validators they help less, for there most
votes are seen only by their collectors.

**A wrong guess.** We thought that transfers handed to a liar reach the next leader late. Nearly all are sent on with the skip
vote, and arrive with it. Three ways to hurry them gained 26 ms between them.

**Remembering who failed is the only large gain, and we did not take it.** A validator cannot tell a liar from an honest
leader that was paused, or whose link was full. Skipping ahead lost honest leaders nearly three times the windows, in runs
with no other trouble. Less patience lost none here, but few honest leaders had failed; a far one that fails once could
then fail for ever. Among 1,200 validators most lead twice an hour, so there is little to remember.

## What remains

A leader that does not want to be noticed can make four valid, empty blocks. That costs 1.6 s, and no timeout can see it.
So under liars p99 stays near 2 s while one validator leads four slots, and about a fifth of the windows are theirs.
