# The checks of 0.4.0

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

We put the same records to the whole judge, as a hint and no verdict. It named only what [the last audit](../docs/audit.md) has too, and the draft's unfinished payouts:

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
`boundary-kills`, `everyday` and two seeds of `chaos` starved or did not end. In `disks-in-turn` all were paid and the lab fetched and replayed 663 blocks, but no client's file had 1,743 of their transfers, so the judge refused the record. We have not found why. All five must be run again.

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
- The judge of `books` takes a crash of `verify` for a refusal, and does not judge a height above the tip.
- A payment that sets up the guardian's second test was retried on any failure, and so was its freeze. Neither is now.

It found these promises weaker than in 0.3.0: B5, B14, D11, D34, D83, D119, D224, D229, D265, D269 and D292. D84, D158, D376 and D377 are withdrawn.
