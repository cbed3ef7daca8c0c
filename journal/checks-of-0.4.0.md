# The checks of 0.4.0

[The last check](#the-last-check) is at the end. What follows came before it.

A model that wrote none of the product ran [the promise check](../promises/check/README.md) with the debug programs and `--safety-only`, each run on four cores of a crowded machine.
**In 31 runs, 50 promises held, none broke, and 73 were not decided.** Those 50 are all that `--safety-only` decides. Promises of time were not judged. Five more runs failed by the harness's faults, which are below.

## What ran

24 of the 68 older scenarios, and one new one. The product changed meanwhile, so there are three builds. The TypeScript client was that of the first throughout.

| build | protocol | runs |
|---|---|---|
| eb27b7f0 | 3 | `founders-gone`, `changes`, `boundary-disks`, `boundary-kills`, `payouts`, `restore`, `clocks`, and a draft of `retired-merchants` whose payouts began too late to count |
| eb27b7f0 | 2 | `upgrade`, from 0.3.0 |
| 41f18325 | 3 | `founders-gone`, `boundary-disks`, `boundary-partitions`, `money-limits`, `watching`, `lost-blocks`, `last-copy`, `power-cuts`, `short-disks`, `archive`\*, `backups`\*, and `retired-merchants` without its old receipts and with them |
| 41f18325 | 2 | a copy of `retired-merchants` |
| b70a855e | 3 | `changes`, `paths`, `unreadable-tail`, `short-restarts`, `short-cut-off`, `liars`\*, `backup-fork`\* |
| b70a855e | 2 | `downgrade`, to 0.3.0 |

\* These pin protocol 1, so a copy ran on 3. That gives them other leaders, and their liars may have had less effect. Each run's protocol was read from its genesis.

**Not tried here:** the other 44 scenarios, `chaos` and `proxy`; the move from protocol 2 to 3 under load; cold storage; and retired keys that forge blocks. The check decides no promise from D104 on by its number.

## What failed

| run | verdict | cause |
|---|---|---|
| `founders-gone` on 41f18325 | B15, D42, D47 and D48, in one payment of 123 | The harness. `transfer` saved a true receipt from just before a retiring boundary, and `verify` then called it untied, as D440 says. The side client never renewed one, and the older promises did not name that limit |
| `founders-gone`, and `retired-merchants` on both protocols | The same, or D44 for D42 | The first mend of that. It named an epochs file that did not exist, which `renew` refuses |
| `downgrade` | Not made | The harness. It looked for a moved anchor to delete, and 0.3.0 keeps it where we do |

Now the side client renews an untied receipt, which must then verify, and must not once it is altered. The judge also requires that its committee can have retired by then, and `doctor.py` shows that this can fail.
`retired-merchants` meets that case in every run. So the first row's product is unchanged, and **a script that verifies a fresh receipt can get status 5 at a retiring boundary.**

We also set aside our own mistakes. `changes`, `founders-gone` and `boundary-disks` first ran at once on four cores: nothing broke, but they starved, and no change took effect under load. A `boundary-kills` beside them was stopped.
The first draft of `retired-merchants` never began, for three of a follower's five sources had yet to join.

## Beyond safety

We put the same records to the whole judge, as a hint and no verdict. It named only what the audit of 0.3.0 had too, and the draft's unfinished payouts:

| promise | runs | worst case |
|---|---|---|
| D25 | `boundary-disks`, `retired-merchants` | A node with an old or empty disk answered `/v1/epochs` before it served |
| B16 | `power-cuts`, `unreadable-tail` | A validator waited for its operator |
| D46 | `retired-merchants` | A TypeScript till's refusal took 12.1 s. Not traced |
| B5 | `liars` | A liar's slot took 2.4 s |

`clocks` held B5, B6, D2 and D46, with a p99 of 756 ms. It had broken them twice on a machine with a load of 200.

## Second readings

| change | finding |
|---|---|
| The grace, 3b79a7eb and 8cc2386d | D444 is tighter, and `announce_retirement` needs its recent date. But TypeScript's other tests of forging majorities kept the date of 1970, which now refuses a grace by itself. All but the test of that rule now have a recent one, and pass. The day's limit binds only a reader that has the true proof of the change, for forgers date their own |
| The journal's fuzz target, 6773cefa | The old bound was false since bug 470. The new one is as strict, but like the old it only repeats a `max` in `searched`, and cannot see a search that begins too high |
| A devnet's anchors, b94dfba5 | As strict. Two tests assert the loss that they used to cause. `streams.rs` gains the `confirm` that the changelog asks for |
| Link version 6, c9285019 | As strict |
| Paths in the lab's checker, 9e013c7d | Stricter |

## After slow validators, half signatures, the flat ledger and fixed shards

These ran on a debug build of `91ff9723`, and were started by the model that led the work. **They are a partial check.**

Twelve scenarios were judged for safety only. By our mistake most shared three cores. Seven could be judged: `calm`, `changes`, `boundary-partitions`, `archive`, `cut-off`, `backups` and `burst`. In them 42 promises held, and none broke.
`boundary-kills`, `everyday` and two seeds of `chaos` starved or did not end. In `disks-in-turn` all were paid and the lab fetched and replayed 663 blocks, but `--safety-only` refused the record, for it looked for B19 after that scenario's `only` had dropped it. We first blamed 1,743 transfers that no client's file had, which [are the side client's](#making-the-last-check-ready). All five must be run again.

Of 1,600 fresh seeds under protocol 3, none failed for safety. Seven of the 600 with changes of committee failed otherwise:

| seeds | failure | on `b6936e42` |
|---|---|---|
| 3003770226, 3008770009, 3008770076 | a validator stays in an old epoch | the same |
| 3003770030, 3003770264 | the same | passes; fails otherwise |
| 4003770031 | an epoch does not end | that range is new |
| 4003770030 | an honest leader is skipped | that range is new |

Of the 300 seeds from 3003770000, four failed on `b6936e42` and three do now. None has been traced.

## A second reading, after resigning, intents and the succession

A model that wrote none of it read the testers' changes to tests and promises. We restored the bounds of the scenarios `starved` and `robbed-alike`, the costs in `sound_report`, the exported line of a frozen account, and a sentence of D792. **These are still looser, or have a gap:**

- The simulator's oracle excuses a starved leader's late resignation, which B14 does not. It should require `is_timely`.
- `a_flood_of_short_lived_…` stopped at seed 13, its expected failure, so eleven seeds never ran. Now all do, and only that one misses.
- The judge of `books` took a crash of `verify` for a refusal, and did not judge a height above the tip. Both are mended.
- A payment that sets up the guardian's second test was retried on any failure, and so was its freeze. Neither is now.

It found these promises weaker than in 0.3.0: B5, B14, D11, D34, D83, D119, D224, D229, D265, D269 and D292. D84, D158, D376 and D377 are withdrawn.
Two more were narrowed later: D75 at short slots, and D227 by [bug 890](bugs/bug-890-a-quick-majority-of-forgers.md).

## Making the last check ready

A model that wrote none of the product added seven scenarios, a succession, and the variants `+p3` and `+200ms`. A whole check now has 115 runs. A model of the scheduler, which gives 18 minutes for the old 17, gives 30.

**The trials were on a release build of `60094963`, with `--safety-only`, on cores with a load of 60 to 570.** All new scenarios ran, and 44 of the 72 older ones, some only as a variant. No promise of safety broke.
`pester+p3` did not launch, with 120 validators on six of those cores. The rest did not run. Three more runs failed by mistakes in drafts of `upgrade-switch` and `succession`.

We put the same records to the whole judge, as a hint and no verdict:

| promise | runs | finding |
|---|---|---|
| B14, D73 | `slow-workers`, 4 of 4 | **Two leaders in a row are skipped,** and the p99 is 12.1 to 12.9 s. Neither happened in 3 runs of 0.3.0 (8.5 to 9.1 s), or in 2 of this build on protocol 2 (9.1 and 9.6 s), which has other leaders. Not traced |
| B5, B11, B16, D7 | `reboot-all`; B16 also in `power-cuts+200ms`, `snapshots-of-all-booted` and `hung-disks` | As in the last audit |
| B5 | `floods+p3`, `slow-disks+200ms`, `upgrade-switch`, `slow-workers` | 2.1 to 2.7 s. The last also broke B6 |
| D46 | four runs | A till in TypeScript took up to 16.6 s |

| what was wrong with the check | now |
|---|---|
| The table and the exit status left out every promise from D104 on, so `starved` and `robbed-alike` could break their bounds unseen | It has a row for each that a run decides |
| A crash of `verify` passed for a refusal, of snapshots, altered receipts and forged files | Only status 1 does, or 5 for an altered receipt |
| Python reads a chunked answer that breaks as if it had ended, if it goes by lines. So `uneven-trailing` broke D15 where a trailing validator had rightly broken a stream | The two are told apart, and only a break at one that trails passes |
| The first `uneven-leader` killed no leader, and passed. It waited for certificates from a follower | It asks a validator |
| The first `uneven-trailing` broke B5 and B6 with 48% trailing or dead, where B5 promises nothing. Its kill of 8 s also left B11 under one second | It leaves those two out, and the kill lasts 5 s |

**"No client's file has N transfers" is the side client.** In `disks-in-turn` the lab counted 1,474. The chain had exactly 1,474 of the side client's amounts, and each was in its log. The lab printed that line in 34 of 36 runs. In one of the others ten violations of time came first, and we did not keep the other.

By reading, D75's "six slots" are six beats, so twelve slots of 200 ms. The promise is marked as narrowed, and the judge's 2.4 s stay.

**A second reading.** Since 0.3.0, `judge_money.py` has only gained rules. `judge_operators.py` has lost only that of D84, which is withdrawn with its scenario. `60094963` restores `sound_report` to the letter and tightens the guardian's test,
but the two bounds that it gave to this check were among those that the table left out.

## The last check

A model that wrote none of the product ran it once, on release builds of `96b891f8` and 0.3.0, with the judge of `07da4c51`. **Of the 123 promises, 109 held, 12 broke, and 2 were not decided. The 24 further ones that it decides held.** [The audit](../docs/audit.md) lists them. The audit of 0.3.0 had 108 held, 14 broken and 1 not decided.

All 115 runs were made and judged, in 30 minutes, and offered 10.6 million transfers. 97 began on protocol 3, 14 on protocol 1, and the two upgrades on protocol 2. The others are the proxy and the succession.
`chaos` drew the seeds 25818, 502842 and 566017, and 393963 with slots of 200 ms. It broke nothing.

**The cores were not the idle ones that the check asks for.** The runs had 30 of 32 to themselves, and other work had the last two and shared the disk. But the virtual machine's host took up to 14% of all processor time in the first ten minutes, and mostly 15 to 25% in the next seventeen. In one sample it took over 40% of most busy cores.
The lab calls a run's times void if its load is over 10 ms late at the p99. That was so in 84 runs, by up to 84 ms, and in every run below but `hundred+p3`, `restore`, `slow-workers` and `unreadable-tail`. We reran nothing, so we cannot say which misses a quiet machine has too.

| promise | runs, with the worst case in seconds | what the records show |
|---|---|---|
| B5 | `cut-off` 9.9, and 5.4 at 200 ms; `pauses` 3.0; `far-behind` 2.8 | A validator that returns to a backlog (K17). In each worst case another knew within 0.6 s |
| B5 | `hundred+p3` 2.9; `reboots` 2.8; `kill-all` 2.3, 2.5 on protocol 3 and 2.5 at 200 ms; `founders-gone` 2.2 | The first slots after a restart of all (K17) |
| B5 | `liars` 3.9, 2.8 on protocol 3 and 2.6 at 200 ms; `floods+p3` 2.5; `backups+p3` 2.0 | Most are a liar's slots. The two that we traced were followed by at least two more skipped windows (L13) |
| B5 | `relapse` 4.5, and 3.5 on protocol 3 | When the absent stake returns, and a long stretch becomes final (K17) |
| B5, D2 | `slow-disks` 2.4 and 2.03; at 200 ms 2.3 and 2.05 | Syncs of 900 ms (K17, L16). D2 held in the last audit |
| B5 | `archive+p3` 2.5 | Four honest blocks in a row had only fallback certificates. We count it with the next row |
| B6 | 21 runs: `kill-all` in all three forms, `uneven-leader` in both, `slow-disks+200ms`, `pauses`, `backups`, `reboot-all`, `reboots`, `founders-gone`, `bad-logs`, `cut-off`, `boundary-partitions`, `requests`, `moves`, `books`, `archive+p3`, and the overloads `burst`, `burst-shared` and `slow-workers` (K8) | In the seven that we traced, an honest leader's block was certified 0.6 to 1 s after its parent, and it and the rest of its window missed the one round. Each such window has a fallback certificate, so some validators had timed out. **The last audit had B6 in two runs, so a regression is not ruled out** (K78) |
| D16 | `cut-off` 1.2; `money-limits` 1.1 | Three requests with `wait_ms=0`, of 27,047 cases in those runs. The limit is 1 s. Not traced (K78) |
| D46 | `slow-disks+200ms` 13.2; `liars+p3+200ms` 13.1; `boundary-partitions` 11.8; `boundary-disks` 11.2; `cut-off` 11.0; `pauses` 10.9; `floods+p3` 10.7; `floods` and `slot-changes` 10.4; `retired-merchants` and `backups+p3+200ms` 10.2 | Most are an unfunded TypeScript till (K58). The program's refusal also took 13.1 s in `slow-disks+200ms` and 10.7 s in `liars+p3+200ms`, and one paid TypeScript till took 11.0 s in `cut-off` |
| B8 | `relapse` 5 transfers, and 11 on protocol 3 | Each was sent just as a stretch of 35 or 49 s became final, with a life that counted from before it. It was told `busy`, and expired in the next stretch (K35). B8 held there in the last audit |
| B8 | `freezes`, 1 transfer | **The harness.** The side client pays from the lab's accounts, and emptied this sender at height 184. `insufficient_funds` and `expired` were true. It needs accounts of its own |
| B20, D63 | `restore` | `restore --heights 1-72` gave status 1, for its follower did not have block 72, the newest that the side client had seen. The other 71 came, and all six validators gave every dropped block. **Nothing was lost.** The command waits for a validator that trails, but not for a source (K79) |
| B5, B11, B16, D7 | `reboot-all` 36.5; B16 also in `power-cuts` at both speeds, `snapshots-of-all-booted`, `unreadable-tail` and `hung-disks` | As in the last audit: the wait for operators (L6), and a follower whose disk hangs (K49) |
| D25 | `retired-merchants` | Six true answers to `/v1/epochs` (K31) |

`slow-workers` held B14 and D73, with at most one leader skipped in a row and a p99 of 12.1 s. It broke them in all four trials above, so K72 stays. B4, B14, B15, D9, D34 and D66, which broke in the last audit, held.

**A second reading of `609cf155`,** which excuses a stream that breaks at a validator that says, within a second, that it trails. The excuse is within D15 and D570, and a stream that ends short still breaks D15.
It was wider in one way: it dropped the whole case, so surplus answers would have passed. `6be86c22` has closed that, after this check's judge. Four streams broke at a trailing validator, and none had a surplus answer.
It does not ask whether each unanswered line had been taken. The same commit marks D75 as narrowed, and the judge holds slots of 200 ms only to 2.4 s.
