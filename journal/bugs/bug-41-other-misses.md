# 41. The other misses of the two seconds

**Found** on `136a673` by the first check of the promises; and by an independent reader of our own notes and failing seeds.

[The audit](../audit-of-0.1.0.md) found these. A word that waited for two syncs is mended. Catching up and the two kinds of restart are mended in part, and the rest are **open**. [Late outcomes behind honest leaders](bug-41-late-outcomes.md) have a page of their own.

## A region that was cut off, or paused

**How it showed.** In `cut-off`, two far validators miss 40 s at 3,000 transfers a second, and told the last of those outcomes 4.2 s after the heal. In `pauses` it was 2.2 s.

**The cause.** Their lines were nearly idle. They fetched 32 blocks to a round of three round trips, however small those were, and asked for later certificates only as their ledgers moved.
Just after the heal they also asked each other. And each peer began by giving them the share that is safe beside full blocks.

**The fix.** Small blocks are fetched 128 to a round. Their certificates are asked for together, of those who made the latest block final. A peer that sees no queue at once gives what its small blocks leave free ([flow.md](../../docs/design/distribution.md#catching-up)).

**Tests.** `a_hundred_small_blocks_are_fetched_within_five_round_trips_of_the_heal` took up to 2.6 s without it, and takes up to 0.9. The share and the choice of peers have unit tests.

**Rerun.** In three forecasts of that cut, the last block was held 3.6 to 4.2 s after the heal, and now 1.5 to 1.6 s.
**Real processes still miss:** `cut-off` took 3.1 s and `pauses` 2.1 s, in one run each, with eleven or twelve nodes on three cores. The blocks came late, not the work on them.
Two later runs of `cut-off` took 4.0 s. One, on cores that were shared, logged the peers' shares. Busy cores made round trips differ by 3 to 10 ms, which reads as a queue. So peers mostly gave the usual share, and refused the rest. It has not been run with a core for each node.

**The cost.** One who catches up may hold 12 full blocks' worth more, and asks for up to three answers of certificates at a time. A thin line under a light load may carry up to four times the usual share until its queue is seen.

**What is left** beside that is the size of the backlog, and no fix can bound that. In `scenarios/cut-off-region.toml` each of three validators lacks about 70 MB, and took 3.1 s before the fix. That test is still expected to fail.

**Attacked.** The fix made it far worse on thin lines, and that is mended. Peers see no queue when it is the *asker's* line that is full. It asked for up to 20 MB at a time, segments came late or in part, and it asked for them again without end.
In forecasts of 20 validators, with a continent cut off for 25 s:

| line, and transfers a second | left unanswered at 585631d | with the fix | now | all is fetched after |
|---|---|---|---|---|
| 50 Mbit/s, 3,750 | 0 | 30,039 | 0 | 8 s |
| 20 Mbit/s, 1,500 | 3,776 | 11,895 | 0 | 13 s |
| 10 Mbit/s, 750 | 5,454 | 6,022 | 0 | 24 s |

Now it keeps fewer segments of small blocks under way for each that stalls, unless it was refused. Blocks that are wanted for a vote are not held back, nor large ones: a first form that counted every stall made `cut-off-region` four times slower. At 1,000 Mbit/s the forecast's figures are the same as before, also with 19% who offer blocks and do not serve them.
`one_who_comes_back_over_a_thin_line_asks_for_no_more_than_it_carries` plays `scenarios/thin-return.toml`, which left 6,692 transfers unanswered before. It still misses the two seconds there, with 3.1 s at first, and with up to 2.3 s in 7 seeds of 24 since [the asker paces itself](../coming-back.md). So `one_who_comes_back_over_a_thin_line_has_its_certificates_within_two_seconds` is expected to fail. This was not run on real processes.

## Stake that returns to a long stretch

One that was only cut off ends the stretch within 2 s. One that has *restarted* must first sit out the nine windows to [its fence](../../docs/design/restarts.md#when-the-chain-moves-and-is-not-final). Leaders hurry through them, but each takes some round trips, and a liar's its whole time.
In 16 simulated seeds that took 1.3 to 7.9 s, and in `relapse` 6.5 s. `a_validator_that_is_needed_ends_a_stretch_within_two_seconds` is expected to fail.

**The fix, in part.** The fence cannot be nearer. But a log that its anchor vouches for need not wait for it, so such a validator now resumes once it holds eleven certified blocks that are not final.
It is no witness in the window in play, but its final vote is what is lacking. [The model check](../../spec/README.md#trusting-a-log) already lets a trusted log resume at any moment, and what makes a log trusted has not changed.

| it resumes | of those 16 seeds, over 2 s | the 14 whose stretch was 4 s old or more | the two whose stretch was 1 s old |
|---|---|---|---|
| never | 13 | 1.3 to 6.0 s | 5.3 and 7.9 s |
| **at eleven blocks** | 2 | 0.2 to 1.1 s | 3.9 and 4.2 s |
| at six | 1 | 0.2 to 0.4 s | 1.9 and 2.2 s |

`one_whose_log_is_anchored_ends_a_stretch_of_eleven_blocks_within_two_seconds` shows it. The test of the ten seconds now also plays each seed with a reboot, so that the fence is still waited for. `relapse` was not rerun on real processes.

**The cost.** Three lying leaders in a row can have a trusted log used on a chain that does not need it. That matters only if its anchor was rolled back too, which already counts as lying. Whoever resumes votes to skip the window that it sits out.

**What is left.** To keep the two seconds in a young stretch it would have to resume at five blocks or fewer, and one lying leader's four and the next one's first look just like that. A rolled-back anchor would then be believed in most restarts among liars, and safety wins.
After a reboot there is no anchor, and only the fence is safe.

## A restart of all

One restart in `kill-all`, which took 2.9 s on a busy machine:

| | seconds |
|---|---|
| the process starts, and reads its disk | 0.8 |
| links are made, and over 60% answer the hello | 0.5 |
| it waits in case enough are voting without it | 0.6 |
| it waits for far validators to resume (0.5), the lost windows are skipped, and the next block becomes final | 1.1 |

In the simulator, where a start and a link take no time, 32 restarts of 32 were under 2 s. No fix was tried for these times. The time to read the disk grew with the log, from 0.1 s at height 25 to 0.8 s at 140, with eleven nodes on three cores. `a_start_reads_no_more_of_a_longer_log` counts the reads, and is expected to fail. A fix would take both waits, and they are what lets validators that start a moment apart all resume. Whoever is left out waits nine windows for its fence.

**Two leaders in a row can lose a slot,** because the first cannot go on with a window that it had begun, and the next has logged that it is about to begin. It did that a whole window early, so as never to wait for its disk.
One whose syncs take 40 ms at most now waits until the window before is half over. Seven validators were restarted together at 32 moments, 50 ms apart, from 13 s on:

| the next window is claimed | two leaders lost a slot in |
|---|---|
| when the one before is ready | 26 |
| **with the vote in that one's second slot** | 12 |
| with the vote in its third | 6 |

The last leaves no time to spare before the leader is due to begin, and was left. `a_quick_disk_has_us_claim_the_next_window_only_when_…` tests the rule. It costs no sync, for the claim shares the vote's.

No claim can end it. The next leader really does sign slices while the last block before it is being voted on, and to sign them again would convict it. It would have to wait for that block's certificate, which costs most of a slot in every window.
The test that is expected to fail restarts all after 3 s, and meets a second cause: one that has just started has yet to time a sync, and claims three windows ahead in case its disk is slow.

## Slow disks, and one lying leader

Where every sync takes 900 ms, a vote leaves that much later, and a slot can need two. Ten simulated seeds of 5,000 had such a miss. Each had waited up to 2.3 s when the oracle stopped it, which does not bound the whole wait.

A lying leader can use up its slot's deadline, and have its block certified by fallback votes only. [That takes up to 1,980 ms](../../docs/design/flow.md#the-longest-slot), and the outcome then needs the next leader's block as well. Shorter deadlines would skip honest leaders who are far away. This was not traced anew.

## A word that waits for two syncs

**How it showed.** Seed 96000875 fails "honest leaders" on 014f945, even with the allowance for its syncs of 900 ms. Validator 6 loses slots 37 to 40, and the outcome of slot 37 takes 3.9 s. The seed passes on 585631d, but any change shifts a seed.

**The cause.** Liars with 17% withhold their words and a fifth does not vote, so all the other 63% are needed. The two windows before that leader's have absent leaders.

| at, in seconds | |
|---|---|
| 18.9 | The first of those windows is certified as skipped, and most vote to skip the second. Validators 4 and 10, with 11%, do not. They have had a break in hearing 60% of the stake, and call nobody absent until 0.8 s after that. |
| 19.1 to 19.2 | All vote in slot 28, the last before those windows. The others' [reach](../../docs/design/witnesses.md#restarts) moves to slot 40. That of these two moves only to slot 36, and each begins a sync for it. |
| 19.6 to 19.7 | The two vote to skip, so their reach moves on. But `Witnesses::extend_reach` followed one sync at a time, and took no note of this vote's. |
| 20.0 to 20.1 | Slot 37 is sealed, and 52% speak for it. The two see their first sync end, and begin another. |
| 20.9 | The slot times out. The last word that is needed comes at 21.0, though its witness's log had reached far enough since 20.5. |

[Skipping one absent leader at a time](bug-41-late-outcomes.md) probably makes this likelier, for the second window's votes now come a sync later. That was not measured.

**The fix.** Each reach that is being synced is kept with its own sync. A word still waits until the log covers it, so a restart sits out no more and no less. A witness that is later still can miss the deadline by its one sync, like [any vote on such a disk](#slow-disks-and-one-lying-leader).

**Tests.** `witnesses_on_slow_disks_who_skip_ahead_late_cost_no_honest_leader_its_window` plays the seed. It was expected to fail, and now passes unchanged. Any change can move a seed, so `a_reach_that_moves_on_during_a_sync_waits_for_its_own_sync_and_no_other` tests the rule itself.

**The cost.** At most one more sync in a window, where no vote asks for one.
