# The audit of 0.1.0

This was `docs/audit.md` in release 0.1.0, and "this file" below means that one. [The latest audit](../docs/audit.md) has *replaced* it.

Someone who wrote neither the system, nor its fixes, nor the check ran [`promises/run`](../promises/check/README.md) on `70c2f6e`. It records what clients send and get back while real processes fail under load,
and holds each record against [the 71 promises](../promises/PROMISES.md). [The changed promises](#the-changed-promises) and [the changed tests](#changed-tests) were reviewed too.

**On `70c2f6e` the judge found that 58 promises held, 12 broke, and one was not decided. Two of the 58 are not kept as worded, B18 and D25.** On `e47e454` 10 had broken, and on `136a673` 21.

- **No run had a fork, a lost receipt, a lost block, a wrong answer about the chain, or a crash.** B1, B2, B7, B15, B17, B19, B20 and D26 had all broken on `136a673`, and held in every run that decided them. So did D2, D16, D17 and D31.
- **One break [is new](#what-is-new), D51, and was a race in the proxy's test.** The others fit known issues or limits, though two were worse than their rows said. B8 and D46 broke too, and had held on `e47e454`. D16 held, and had broken.
- **The chain still stops.** It waits for operators after too many reboots (B16). And [one run ended with it stopped](#what-the-table-does-not-show), and 32,973 transfers unpaid, which no row of the table shows.
- **Funded transfers still expire:** 34 in `relapse` (B8).
- **The two seconds were missed in 13 runs,** and in eight more that do not judge them. But for that halt, and the waits for operators or for the latest disks, the worst took 9.2 s.
- **D7 and D38 broke, and had held on `136a673`.** They did so only in scenarios that it was not given.

## How it was run

All 41 scenarios, the proxy's test, and `chaos` with the fresh seeds 408415, 476672 and 694951. Each ran once, in a release build, and all 45 could be made and judged, with no change to the check. That took 17 minutes.
They had 4 to 10 validators, but for two with 100 and 120, and offered 6,917,031 transfers in all. No later commit has had the check.

The runs had 24 of a virtual machine's 32 cores, and each had as many as it asks for. **Those were not quite idle:** in samples every 5 s, four stray devnets and the like used 0.8 of a core among them, and at most 1.1. The host took about 1% of their time,
and heavy work on the rest shared the disk and the memory. So **a miss by a tenth of a second proves little.**

## The promises

The column for `136a673` is from the 22 scenarios that there were then, and nine seeds of `chaos`.

| promise | on 70c2f6e | on 136a673 | the worst case, or how often it was tried |
|---|---|---|---|
| B1 | held | **broken** | 6,442,636 cases in 42 runs |
| B2 | held | **broken** | 6,387,172 cases in 42 runs |
| B3 | **broken** | **broken** | `hung-disks`: node 0 refused /v1/blocks/18 for 34.8 s of calm, from 8.2 s: busy |
| B4 | **broken** | **broken** | `chaos@694951`: node 1 refused a block that it had given for 12.9 s, from 40.3 s |
| B5 | **broken** | **broken** | `reboot-all`: 36.74 s: slot 28 at 7.8 s, at the first to know. Also `slow-workers` (9.2 s), `burst-shared` (6.9 s), `burst` (4.8 s), `hundred` (3.3 s), `cut-off` (3.2 s), `kill-all` (3.1 s), `reboots` (3.0 s), `pauses` (2.6 s), `relapse` (2.3 s), `split` (2.2 s), `slow-disks` (2.1 s), `liars` (2.0 s) |
| B6 | **broken** | **broken** | `burst-shared`: no one-round certificate: slot 58 at 20.7 s |
| B7 | held | **broken** | 6,023,217 cases in 42 runs |
| B8 | **broken** | **broken** | `relapse`: 34 of 65094 valid transfers got no receipt, and 34 expired |
| B9 | held | held | 1 case in 1 run, at most 0.85 s |
| B10 | not decided | not decided |  |
| B11 | **broken** | **broken** | `reboot-all`: 36.7 s of calm with nothing final, in the stall from 7.8 s |
| B12 | held | held | 17,140 cases in 12 runs |
| B13 | held | held | 1 case in 1 run |
| B14 | **broken** | **broken** | `burst`: the second honest leader in a row is skipped: slot 49 at 16.6 s. Also `burst-shared`, `slow-workers` |
| B15 | held | **broken** | 25,840,548 cases in 42 runs |
| B16 | **broken** | **broken** | `reboot-all`: node 8 was not back for 37.3 s of calm, until 48.3 s. Also `hung-disks` (34.7 s), `snapshots-of-all-booted` (6.1 s), `unreadable-tail` (6.0 s), `power-cuts` (6.0 s) |
| B17 | held | **broken** | 9,697 cases in 12 runs |
| B18 | held for the judge, but **not kept as worded** | held | 15,542 cases in 8 runs. The judge lets final blocks, receipts and outcomes pass before `serving` |
| B19 | held | **broken** | 6,023,217 cases in 42 runs |
| B20 | held | **broken** | 10 cases in 10 runs |
| D1 | held | held | 5,014,396 cases in 38 runs |
| D2 | held | **broken** | 8,315 cases in 31 runs, at most 1.87 s |
| D3 | held | held | 7 cases in 2 runs, at most 3.14 s |
| D4 | held | held | 120,865 cases in 41 runs |
| D5 | held | held | 491 cases in 2 runs |
| D6 | held | held | 8,907 cases in 37 runs |
| D7 | **broken** | held | `reboot-all`: node 7 was not back for 36.2 s of calm, until 47.2 s |
| D8 | held | held | 4 cases in 3 runs, at most 1.49 s |
| D9 | held | held | 3 cases in 3 runs |
| D10 | held | held | 41 cases in 41 runs |
| D11 | held | held | 6,109,735 cases in 37 runs |
| D12 | held | held | 8,019 cases in 39 runs |
| D13 | held | held | 5,920,006 cases in 39 runs |
| D14 | held | held | 735,020 cases in 37 runs |
| D15 | held | held | 1,114 cases in 37 runs |
| D16 | held | **broken** | 403,571 cases in 37 runs, at most 12.03 s |
| D17 | held | **broken** | 5,100 cases in 31 runs |
| D18 | held | held | 108,419 cases in 37 runs |
| D19 | held | held | 2,580 cases in 37 runs |
| D20 | held | held | 61,671 cases in 37 runs |
| D21 | held | held | 80,918 cases in 39 runs |
| D22 | held | held | 22,104 cases in 33 runs |
| D23 | held | held | 49,885 cases in 37 runs |
| D24 | held | held | 1,118 cases in 37 runs |
| D25 | held for the judge, but **not kept as worded** | held | 131,204 cases in 24 runs. As B18 |
| D26 | held | **broken** | 69,357 cases in 40 runs, at most 9.93 s |
| D27 | held | held | 194,824 cases in 37 runs |
| D28 | held | held | 3 cases in 3 runs |
| D29 | held | held | 4 cases in 2 runs |
| D30 | held | held | 39 cases in 10 runs, at most 16.19 s |
| D31 | held | **broken** | 926 cases in 5 runs, at most 6.14 s |
| D32 | held | held | 1 case in 1 run |
| D33 | held | held | 1,960 cases in 9 runs, at most 3.13 s |
| D34 | held | held | 497 cases in 11 runs |
| D35 | held | held | 3 cases in 1 run |
| D36 | held | held | 1 case in 1 run |
| D37 | held | held | 4,713,789 cases in 21 runs |
| D38 | **broken** | held | `hung-disks`: node 8 refused /v1/blocks/11 for 34.7 s of calm, from 8.3 s: busy |
| D39 | held | held | 21,609 cases in 21 runs |
| D40 | held | held | 13,672 cases in 6 runs |
| D41 | held | held | 751 cases in 21 runs |
| D42 | held | held | 1,144 cases in 39 runs |
| D43 | held | held | 1,067 cases in 39 runs |
| D44 | held | held | 1,166 cases in 39 runs |
| D45 | held | held | 2,897 cases in 39 runs |
| D46 | **broken** | **broken** | `burst-shared`: a till's true no took 10.5 s, from 35.3 s |
| D47 | held | held | 4,654 cases in 37 runs |
| D48 | held | held | 5,070 cases in 37 runs |
| D49 | held | held | 889 cases in 39 runs |
| D50 | held | held | 1 case in 1 run |
| D51 | **broken** | not decided | `proxy`: test_an_address_reads_only_so_many_proofs_of_expiry_at_once |

B10 needs many machines. [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what else it leaves out.

## What explains each broken one

Numbers are those of [the known issues](../README.md#known-issues), and a *limit* is one of [the README's](../README.md#limits). Runs were matched to these by their faults and times. Only for the last two rows, and for `chaos@476672` below, was more traced.

| cause | promises | runs |
|---|---|---|
| A limit: [after too many reboots the chain waits for operators](../docs/design/restarts.md#the-operators-word) | B16; in `reboot-all` also B5, B11, D7 | `reboot-all`, `power-cuts`, `snapshots-of-all-booted`, `unreadable-tail` |
| 25 and 52. A sudden overload costs leaders their windows, and its backlog brings it back | B5, B14; in `burst-shared` also B6, for six blocks, and D46 | `burst`, `burst-shared`, `slow-workers` |
| 41. Other misses of the two seconds | B5 | after a restart of all: `kill-all`, `reboots`, `hundred`. A backlog: `cut-off`, `pauses`. Syncs of 900 ms: `slow-disks`. The end of a long stretch: `relapse` |
| 43. Funded transfers expire | B8 | `relapse` |
| A limit: lying leaders in a row | B5, by 0.24 s and 0.03 s | `split`, `liars` |
| A limit: a node whose disk hangs gives no blocks until the disk answers, not even those that it has given before | B3, B16, D38 | `hung-disks` |
| 141. One that has lost its disk withholds blocks in a stall | B4 | `chaos@694951` |
| 144, which is new, and a bug of the test | D51 | `proxy` |

### What is new

- **Three of the proxy's 12 tests failed (D51).** One did not wait for its validator to stop, and left it unhealthy for the next two. That is [bug 144](bugs/bug-144-proxy-test-race.md). The test is mended, and the table keeps the verdict.
- **`burst-shared` fared worse.** Leaders were skipped again 9 s after the burst had ended, which fits known issue 52. Five more blocks then took two rounds (B6), and a till waited 10.5 s for its no (D46). Its slowest outcome took 6.9 s, where it had taken 4.3. Every transfer was paid. One run cannot tell a change from chance.
- **In `chaos@476672` an outcome took 6.0 s, and two honest leaders in a row were skipped,** which its `only` hides. A liar withheld its votes, and a restarted validator that was therefore needed took 5 s to resume from its log.
  That fits the wait for a fence in known issue 41, whose row had only the simulator's 2.3 s.
- **`crowd` broke nothing,** after the fix of [bug 140](bugs/bug-140-interrupted-turn.md). Its slowest answer took 1.5 s. It had passed on `1ffa39a` too, so this alone does not show a cure.

### What the table does not show

A scenario's `only` leaves promises out. So each record was also judged without it, and searched for stalls and for transfers that were never paid.

- **`backup-fork` ends with the chain stopped,** as on `e47e454`. After the heal nothing was final in the 60 s that were left, and 32,973 of 39,942 funded transfers were never paid. That build did not resume on exactly 60%, as validators now do.
  It would break B4, B5, B8, B11, B16, B20 and D17. B4 and B20 are only the restored validator's refusals. Every other run ended with the chain moving.
- **But for that run and `relapse`, every transfer of the load was paid,** and had its receipt. The 34 of `relapse` had all been told `busy`. What it loses varies by chance: none on `e47e454`, and 5,318 on `1ffa39a`.
- In `snapshots-of-all` and `snapshots-of-all-booted` the chain stood for 21 s of calm, and blocks were refused, until the latest disks were put back. It must stand, for no running node had the latest blocks. That would break B4, B5 and B11.
- B5 was missed in five more runs. Outcomes took up to 7.7 s while `power-cuts` and `unreadable-tail` waited for operators, and 3.0 s in `failed-reads`. After a restart of all they took 2.4 s in `chaos@408415`.
  The fifth is `chaos@476672`, above, which would break B14 too.
- **Nodes gave 32,231 final blocks, receipts and outcomes before they first said `serving`,** in 27 runs, as B4 asks. All were true. Each breaks D25 as worded. 1,152 came from old disks, and so break B18 as worded.

## The changed promises

[promises.md](../docs/design/promises.md) was restated in `4ccb3de`: the seven promises at full strength, and their misses in a table of their own. Whoever ran the check read it against that of `136a673`.

**Its seven promises ask no less, and the third and fourth have fewer conditions. But taken with its misses, it tells a user to expect less in several cases.** To list a miss mends nothing. Most were so on `136a673` too, and unknown or unsaid.

| since `136a673` | verdict |
|---|---|
| After a reboot of over 40%, the chain waits for operators | **Less, and the system has changed.** It used to resume once 80% had answered, as D7 and B16 ask. That is the price of telling an old disk from a good one |
| A needed validator can wait for its operator after a mere kill, if it has no anchor to trust: 2, 116 | **Less:** that wait used to end once 80% had answered. But with a sound anchor it no longer needs 80% |
| An old disk counts as a liar only if something has vouched for it falsely | More for a plain backup, which could fork the chain. **Less** with an anchor that was rolled back or left behind: nothing is then promised, whoever holds the lost votes |
| A key that runs twice can fork the chain: 13 | **Newly admitted** |
| Blocks are refused on a hung disk, after damage or a lost disk, and beside a crowd: 20, 35, 103, 140, 141 | **Newly admitted.** It had excused only one that has just started, and the loss of shares |
| The two seconds are missed after a restart of all, and in 4, 74, 87, 93, 100, 105 to 108 and 110; one round in 25, 93 and 104; transfers expire in 45, 51, 52 and 120 | **Newly admitted.** Slow disks, backlogs, overload and 43 had been |
| A split no longer outlasts the heal; timeouts grow blindly only after ten minutes; a cut-off validator's and a slow disk's delays are misses, and no longer terms | More. The second lets a fault that spares pings stop the chain for those ten minutes |
| What the checks let pass | Stricter on old disks, splits, second words and `busy`. The new rows on outcomes and shares belong to new checks, and the one on blocks of 250 was already in the oracle. **One excuse is new:** [a break in a stream of events](bugs/bug-95-closed-stream.md) |

It still promises less than the brief in its fine print: strictly under 20% may lie, a restarted validator counts as crashed until it votes, and lying leaders may put an outcome off. The judge goes by the brief.
The reviews of each step up to `1ffa39a` are in this file at `e47e454`.

## The earlier runs of this check

| commit | held / broke | what was new there | in full in this file at |
|---|---|---|---|
| `e47e454` | 60 / 10 | [no answer for 15 s beside a crowd](bugs/bug-140-interrupted-turn.md); [blocks withheld in a stall](bugs/bug-141-withheld-in-a-stall.md); 1,851 transfers of a short life expired in `chaos@775761` | `70c2f6e` |
| `1ffa39a` | 59 / 11 | [answers just before `serving`](bugs/bug-89-served-while-waking.md); [two rounds after a pause](bugs/bug-93-two-rounds-after-a-pause.md); the judge took a leap for a drop; 5,318 transfers expired in `relapse` | `e47e454` |
| `264b4eb` | 60 / 10 | a till waited 18.8 s, which is [bug 88](bugs/bug-88-survey-asked-once.md); 5,699 transfers expired in `relapse` | `1ffa39a` |
| `014f945` | 60 / 10 | a block missed its one round as an overload began; 174 transfers expired in `relapse`, and 999 of a short life in `chaos@569434` | `264b4eb` |
| `95dea17` | 61 / 9 | the two bugs below | `014f945` |
| `74a4c8b` | 57 / 13 | a follower did not fetch from validators that were not serving; an old disk answered early; a restart of all skipped two leaders; one liar was enough to miss the two seconds | `95dea17` |
| `127f70c` | 55 / 15 | the halt in `backup-fork`; a client of snapshots shut others out; a validator was healthy for too long | `538d488` |

None had a fork, a lost receipt, a lost block, a wrong answer or a crash. On `95dea17` B3, B5, B11, B14, B16, D7, D16, D38 and D46 broke, and two bugs were new:

- **Faults that were no overload kept blocks small.** In `chaos@851194` 11,354 of 54,918 funded transfers expired, which its `only` hid. The ceiling caused it: none expired before it, or with it switched off.
  [The journal](bugs/bug-25-overload.md#faults-that-were-no-overload) has the fixes. On `014f945` that seed ran once more, on busy cores, and paid all.
- **A node that was starting took connections, and answered none** for up to 1.6 s (D16). That is [bug 48](bugs/bug-48-starting-port.md), and is mended.

## Changed tests

Each was judged by someone who did not write it: was the old test wrong, and is the new one as strict? `PROMISES.md` is byte for byte the list that was saved on `136a673`. Of the 22 old scenarios only `backup-fork` has changed, but for the numbers of the link versions in `moves`. `chaos` has not.

### Since `0defad2`

Whoever ran the check on `70c2f6e` read the changes from `0defad2` to there, and the three tests that came just after. **Those change no existing test, scenario or rule of the judge,** but one fake. The last row is that reviewer's own.

| change | verdict |
|---|---|
| The follower's fake source: `next_status_is_rash`, `Trailing` and `sources_trail` | As strict: all are off unless a test asks, and the old cases get the same answers. **What is left:** its `slot` is always 0, so no test there has a source that trails, catches up, and must then count |
| `one_word_from_a_source_…`, `nor_while_they_lack_blocks_…` and `a_turn_in_which_the_thread_had_no_core_…` | New, and sound. Each fails with the old rule put back, and passed 10 times of 10 on crowded cores. Run |
| `but_it_keeps_what_was_there_…`, for a refused `init` | New, and it eases nothing. Read |
| Seven tests that are expected to fail, for issues 97, 98, 140, 141 and 142 | They only add, and each asserts the good outcome. That of 98 reads the clock, but a busy machine can only make it fail as expected. It, that of 140 and the first of 97 ran 10 times, and the rest were read |
| The follower's tests of dropped blocks, changed after one had failed on a busy machine | **The old test was wrong:** a node may say `busy` after 0.9 s. A longer wait was refused by a reviewer, for it would hide a false `pending`. As that reviewer asked, the three submissions are now repeated on `busy` alone, and require the same answers |
| The proxy's test of proofs of expiry, changed after it had failed | **The old test was wrong:** [bug 144](bugs/bug-144-proxy-test-race.md). It gains one wait, and still fails if the proxy allows nine. A second reader agrees: no limit or assertion has changed |

### Since `dd949ea`

Someone who wrote none of them read the changes from `dd949ea` to `50b372d2`, and the last reviewer's own two. **Only the first below eases a limit.** That reviewer added three tests that are expected to fail, which have had no second reader.

| change | verdict |
|---|---|
| The tills in bug 120's two tests, whose patience went from 1 s to 60, and in TypeScript from 50 ms to 5 s | **Looser, but the old tests were wrong.** They had a till wait for longer than its six slots, which was [bug 122](bugs/bug-122-till-waits.md). The new ones still require that an unhealthy majority does not end the wait, and the plain clients are as they were. The case that was given up has a row, and in Rust a test that is expected to fail |
| `4cd7601`: the checker dates a slot by the status, and believes none with a false slot | Stricter: a slot can only begin sooner. **What is left:** a status's `finalized_slot` is still taken on its word in a break, so a false one could hide a late certificate, though not a late outcome |
| `99e1ad1`: the tests of a crash loop | The two keep their stakes, 100 restarts and limits. The third is timed from the start, and only adds |
| `promises.md` | **The seven are unchanged, but it admits more misses:** 116 and the wait in 120, which came with fixes; 108, which is new; a slot of over 2 s in 106; and 4, 110 and the rest of 120, which only the journal had. Those of 104 are fewer. It had lost the sixteen slots for which every vote is counted, which are put back |
| Bug 104's test, which is now ordinary | Stricter: the same 24 slots, and 60 too |
| Bug 106's test, which is now ordinary | The same plan, seeds and assertion. **But it shows less than its name says,** for [16 of 80 other seeds fail](bugs/bug-106-questions-after-a-stretch.md). The issue keeps its row, with two harder tests |
| Two tests that were expected to fail are gone: `…_on_its_bare_mount_point`, and the store's `…_once_the_config_has_named_another_…` | Outgrown. `nor_on_the_bare_mount_point` requires that the second life does not start, and `even_if_the_first_was_named_…` that the third waits. Both use the program |
| `init_is_refused_to_another_user_of_…`, which is now ordinary | Moved unchanged. The case with no turn is still expected to fail |
| The anchors of the store's and the node's tests, and of `copy_key`, have the lab's name | As strict: they keep the exemption that any anchor named in `/dev/shm` had. So turns are tried almost only by the program's tests, most of which need root |
| `lose_anchor` removes the links too; four tests of anchors and users remove, move or make other files; `check_package.py` expects a turn | As strict, and more like a reboot. To give up a device now takes making the file, and `nor_on_the_bare_mount_point` requires the refusal until then. Two tests now require that a refused `init` leaves nothing |
| Two of the follower's tests, which used `has_only_standing_sources` | Outgrown, and as strict: each has one source, which must have no word of motion, and the follower must not be healthy. The fakes of the follower and the client answer the old cases as before, but for the true total of stake |
| The lab's validator stops where a real one would start again for [bug 110](bugs/bug-110-disk-is-back.md) | It excuses nothing, but no scenario tries that fix |
| The planted bugs `copy-anchored` and `statement-lacks-debits`; the committer's tests | The same bugs, and the same assertions |

The new tests on real clocks were read for races and repeated on crowded cores, and none failed: `outage.rs` 12 times, and 10 times each the program's restarts, the Rust client's `liars`, the follower's `behind` and `lies`, and the store's tests of anchors. After `350dac56`, so were `liars`, all of `following`, the trace's test and TypeScript's `failover`, 10 times each.

### Since `c5ddc3a`

Someone who wrote none of them judged the changes from `1ffa39a` to `dd949ea`. What that reviewer put right has had [a second reader](#since-dd949ea).

These asked less.

| change | verdict |
|---|---|
| The checker reads statuses across a break in a stream, for [bug 95](bugs/bug-95-closed-stream.md) | **The old rule was wrong, but the new one was looser, and is mended.** Two doctored records passed it: a slot of 3.4 s between two reads, and a status with a false slot, which hid all later ones. Both are now caught. On two real runs with restarts of all, its longest waits are the old checker's. **What is left:** in a break, a slot begins with the last final block, a little after its certificate. And a stream that stays closed no longer fails the two seconds, if statuses show progress. Run |
| Bug 87's two tests that are expected to fail | **Stricter than before:** each slot has 2 s, a window still has 8, and the oracle now watches the second. They fail after 25 and 26 restarts. **The clock was moved after a draft had failed,** to the restarted validator's return to voting. That is the fine print's wording, as on `95dea17`, and until then 24% is down. But timed from its start, the second fails at the second restart, and no row of issue 41 described that case. It now has a row, and a test that is expected to fail. Run |
| `promises.md`, as restated in `4ccb3de` | **Stricter:** the seven are the brief's, with its four cautions, and the misses no longer narrow them. "Healed" and "crashed" mean what they did on `95dea17`. It had stopped saying that the checks let nothing else pass, which is put back. Read |
| The judge's rule for D34, and `doctor.py` | **The old rule was wrong, for it took a leap for a drop. The new one is the same but just after a leap.** There it trusts the validator's log, and knows only of the blocks that a status had shown. `chaos@250524` breaks the old rule and not the new. All 32 doctored records are caught, with the three early drops. Run |

These are as strict, or stricter.

| change | verdict |
|---|---|
| `quarter-away`, a new scenario | It can fail. With `dropped-at-sixty` planted it breaks D34 in 48 of 56 cases, and in 49 under the old rule. With nothing planted it does in none of 82, and in six under the old rule. Its `only` leaves out the promises of time. Its author's records were judged again |
| The checker's excuse for split votes is gone | Stricter: the same doctored records, of which two passed and must now fail. Run |
| `feigned_empty_disks_buy_only_…` | Stricter: the same 15 s and limits, and each 3 s is held to limits too. Read, and it passes |
| `after_an_overload_blocks_retreat_…` | The lost assertion is back with its figures, but is expected to fail. It asks for those very figures, so a fix with others would leave it failing unnoticed. Read |
| The mangler | Harsher: as many roll calls as at first, and a word on gifts beside each. Its seeds play otherwise, and no test pins one. Read |
| Bug 84's two tests, which are now ordinary | As strict: the same plan, depths and assertions. A third is new. Run |
| The follower's fake `Stalled`, changed after `one_that_starts_in_a_stall_…` had failed with a fix | **The old fake was wrong, and the test is stricter.** The fake said that it stood still while it grew, and to serve on that is bug 97. The test now gives one block, where it gave any number. It fails if a source that stands counts as moving, and `nor_does_it_when_they_begin_…` fails with the old rule. Run |
| The anchor's helpers: `Memory`, `owner`, `fail_next`, `is_refused_as_beside_the_data`, and the clean-up of links | As strict: no assertion has changed. The tests of other users pass without trying anything unless root runs them. Read |
| `init_is_refused_to_another_user_…`, which is expected to fail | The same assertion. Root's case is mended, and has an ordinary test. What is left is imitated by the anchor's mode, with no second user. Read |
| The planted bugs `laggard-unfed` and `old-gap-unseen`, fitted to the code again; the fake source that gives no status; the tests of 104 to 107 | The two plant the same bugs, and the rest only add. Read |

The new tests on real clocks were repeated on crowded cores, and none failed: the follower's 135 times and 110 after its last fix, the two of rotten certificates 172 times, and the program's tests of anchors and users 12 times.

### Since `26fd262`

Whoever ran the check on `264b4eb` read each change up to `87bcbc0`. A verdict is from reading, unless it names a run. Those runs were on `264b4eb`, with a fix taken out or a bug put in. The check's judge has not changed.

These ask less, in part.

| change | verdict |
|---|---|
| `feigned_empty_disks_buy_only_…`, a new test whose window went from 3 s to 15 after it had failed | **Looser on bursts, but the old window was wrong.** With 3 s it fails on the right code, at 0.39 MB/s for one key and 0.54 for three. One key alone varies from 0.32 to 0.42 between such windows, which is more than the quarter that it allows. With 15 s it has 0.39 and 0.45. It still fails if donors ignore queues, and narrowly if their pace goes by the number of keys. **With either window it passes though donors have five times their highest pace,** for they never come near its 4 MB/s. `a_donor_fetches_no_more_than_its_highest_pace` now fails then, with 6.8 MB in a second where the right code has 3.2 |
| The ceiling's `a_loss_that_many_final_blocks_…`, `liars_who_feign_a_loss_only_now_and_then_…`, and the assertion on retreating in `after_an_overload_blocks_grow_slowly` | The two are rightly removed, for the ceiling no longer hears of losses. **The assertion has no successor:** nothing requires blocks to shrink before windows are lost again. That is now known issue 52, with a test that is expected to fail. By [its authors' forecasts](bugs/bug-25-overload.md#what-the-ceiling-broke) the retreat had saved no window |
| `liars_who_drop_pieces_after_an_overload_…`, now `an_overload_is_remembered_for_two_minutes_at_most` | As strict on how long a ceiling lasts. What liars can do is left to the forecast `liars_who_drop_pieces_do_not_draw_out_…` |
| The mangler; the liar that misleads about the archive | They have the new messages too. The mangler makes up half as many roll calls as it did, and a seed now draws other lies |
| `those_who_have_moved_find_each_other_…`, which was expected to fail | **Replaced, and smaller.** It had four of six move, in the model of links, which has no data folder. It now has two real processes, of which one finds the other by its note. No test has the four |

These are as strict, or stricter.

| change | verdict |
|---|---|
| The oracle's `on_leap`, changed after seeds 113102166 and 113102847 had failed | **The old rule was wrong, and the new one is stricter.** It had required the dropping of accepted transfers. Both seeds pass. With the old leap the first fails, and with one that keeps paid or expired transfers the second does |
| `a_block_that_is_damaged_in_every_log_…`, whose set-up was corrected after it had failed | Sound: it fails without the fix. Its first form is not in the history, and so was not read. It shortens each chain, and damages no real log |
| `one_wrong_bit_in_the_list_of_tables_…`, which had passed without its fix | Stricter: without the check of the lists it now misses a deposit |
| `a_folder_whose_label_is_lost_…`, which now loses the spare too | As strict. The old one fails, for the spare now saves the folder. A new test requires that the log is then whole |
| `nor_either_if_a_crash_…` | New, and sound: it fails if a start does not write the copies again |
| `…_passes_its_fence_within_ten_seconds` | Stricter: the same seeds and limit, with an anchor and now also without |
| `those_who_have_whole_blocks_read_…` | Stricter: reads of 7 and 11 ms beside the 17. With the old patience it fails |
| From `known_issues` to `forecast.rs`: `liars_who_drop_pieces_do_not_draw_out_…`, `liars_with_most_of_the_keys_…`, `badly_signed_words_…`, `a_launch_on_machines_that_are_too_small_…` | Moved unchanged: the same 24 seeds, committees, lines and limits. They are now played side by side. **The last asks only that the launch ends,** as it did. `machines_that_are_far_too_small_…` is a harder test beside it, and is expected to fail |
| `short_cuts_that_stop_the_chain_…`, `a_hoarder_who_reads_at_a_fair_pace_…`, `an_anchor_that_neither_the_config_…`, two tests in `prompt_liar.rs`, `witnesses_on_slow_disks_…` | Moved unchanged, and `prompt_liar.rs` has two more. The last is one seed that any change of timing can move, so it proves little |
| The link versions, from 1 and 2 to 3 and 4: `moves`, `upgrade`, `audit-upgrade`, and the tests of the links, the lab, the config and the program | As strict: only the numbers differ. A new test refuses 1 and 2. So none tries an upgrade from an earlier build, with which there is no link |
| `ops/alerts.test.yml` | Stricter: the same alerts must fire, with the two series that the rule now reads, and one case is new |
| The liar `perjure` | Harsher: it spoils the same words, and also calls on all to speak up |
| `a_validator_does_not_go_on_without_the_device_…`; the tests of a failed sync | Stricter. To give up the device, the first now has to remove a link too, and requires a refusal until then |
| `pings_show_a_cut_…`, `an_overload_is_forgotten_…`, the tests of peers, the flooder, the fuzzer; the comment in `idle-return` | As strict |
| The simulator's disk, which now gives the final blocks above a log's damage; the clean-up of anchors in the tests and the lab | As strict. The store now gives those blocks too, and no rule of the oracle has changed |

Another reader, who wrote none of them, judged the changes from `87bcbc0` to `ad51ba5`, and one that is older.

| change | verdict |
|---|---|
| `liars_can_neither_feign_a_queue_nor_lengthen_one`, whose honest pongs went from 300 to 500 ms, after a try at 400 had failed | **The old test became wrong, and the new one is as strict on liars.** A pong within 400 ms is now on time by design, so neither 300 nor 400 makes a queue. The liars, the stakes and the exact comparisons are the same. It fails if a fifth that is late makes a queue, and if the latest pongs can raise one; both were run. **What is lost is in the gauge:** a queue that keeps round trips within 400 ms is no longer seen, and `a_longer_route_…` requires that |
| `on_each_seed` in `forecast.rs` | As strict: seeds 1 to 24, all played and given back in order. A panic in any fails the test |
| `restarts_of_a_needed_validator_…`; `one_that_has_failed_is_asked_again_…`, in both clients | New, and they ease nothing. The first holds a whole window to 2 s, which is more than is promised |

Whoever ran the check on `1ffa39a` read the changes from `ad51ba5` until then, and ran none of them. The first three are new tests that their author changed after trying them. Their first forms are not in the history.

| change | verdict |
|---|---|
| Bug 87's two tests that are expected to fail, whose limit for a window went from 2 s to 8 | **Looser, and not as strict as the promise.** 2 s for four slots asked more than is promised, and 8 s shows the bug soundly, for some slot must then have taken over 2 s. But a partial fix could pass with one slot of 7 s. They should time each slot |
| `the_chain_goes_on_if_the_block_is_among_the_last_few`, whose damaged block went from 8 below the tip to 5 | Harder, with the same assertion: at 8 the chain goes on, so the test did not show bug 84. The case of 8 is kept in no test, and the nearest control is at 90 |
| `a_donor_fetches_no_more_than_its_highest_pace`, from 16 validators to 48 | Harder on its subject, for more peers let a donor fetch faster. Its upper limit is the policy's 4 MB/s. The right code has 3.2, so a pace that is up to a quarter too high can pass |
| `waits` in `crash_loop.rs`, split into three functions | As strict: the same plan, stakes, seeds, 100 restarts and 2 s a window |
| `four_keys_of_a_hundred_…`, the other tests in `damaged_everywhere.rs`, `nor_does_another_take_its_place_…` | New, and they ease nothing |

### Before that

| change | verdict |
|---|---|
| `5bed2f9`: `backup-fork` restarts the killed fifth, and heals, at 50 s | **The old test was wrong, and the new one still finds the fork.** The old one on `127f70c` breaks B15 and B19 with no fork: no running node has the latest blocks, so none could give them. The new one on `136a673` breaks B1, B2, B7, B15, B17 and B19. **But it can pass on almost nothing,** and did on `127f70c`. If the lab cannot fetch the whole chain, the judge says so under B3, and skips the receipts and the answers. `only` then drops B3. That hole is old, and is in every scenario whose `only` lacks B3. Since `74a4c8b` such a run counts as not made. |
| A start whose reads fail may stop with status 1, and not break D10 | **Accepted.** It covers only a new fault, that one start and that status, as D32 does for writes. It does not look at the error's text. No run used it: `failed-reads` and `unreadable-tail` kill such a start after 3 s, and a start tries again for 10 s. So **neither shows what a start does once it gives up.** |
| `question-every`, in `hundred` and `pester`; `730063c`, which times the return only of nodes that are questioned | **No old scenario is touched, but these two see little.** Ten validators are questioned. B5 and B16 are decided only for those, and B6 not at all. The exemption is right: the lab asks most others a few times in a run, and each of them was voting when last asked. B14 had 36 cases and 6, so `5cd207a` has added a bound on the lab's own count, which was 0 in both. In `hundred` both partitions waited for the same liar's turn, and so were one. |
| `c6a1195`: the judge lets a node give final blocks, receipts and outcomes before it is `serving` | **Looser.** D25 says "only with 503", and the list may not be reworded. It does conflict with B4, which is the customer's, and those answers are still held against the chain. But from that commit on, D25 as written is broken on purpose, though the judge says that it held. |
| The judge's other changes | They only add cases. A disk that the side client has rolled back or spoilt now counts as old or damaged. A run whose side client fails counts as not made. |
| `39c4637`: `a_stream_answers_every_line_once` sends a line again that was told `busy` | **As strict on its subject, and a little looser beside it.** `busy` is an answer, so the old test was wrong on a starved machine. A line with two answers, or none, still fails the count. Only the forwarder's `busy` passes, known by its wait of one slot, and none in the last stream. But a node that calls a burst `busy` with no cause now passes, and only a new unit test of the forwarder covers that. And the resending has no bound, so a node that is always `busy` hangs the test. Read, and not run. |
| `5cd207a`: `hundred` and `pester` may skip at most one connected honest leader in a row, by the lab's count | **Stricter, and it can fail:** it broke B14 in `hundred` on `74a4c8b`, which the judge's own 37 cases had passed. It asks a little more than the judge does elsewhere, for it also counts the moments just after a restart, and a liar between two leaders does not end the row. B6 is still not decided in those two. |
| `74a4c8b`: a run whose chain cannot be fetched, and whose `only` lacks B3, counts as not made | **Stricter, and it closes the hole above.** With the chain in the record of `backup-fork` cut to 36 blocks, the judge refuses it. Such a run then has no verdicts at all, so a fork in it shows only as status 2; and, by reading, `--judge-only` would keep its earlier ones. `only` can still hide a halt. |
| `c6a1195` again, by a second reader | **Looser, as said above, and for B18 too.** The judge's B18 never looked at blocks or receipts, for D25 forbade them. It now lets them pass from an old disk, unless the status says `lacks_log`. |

The tests in the crates were judged in the same way, each by someone who had not written the change. Most verdicts are from reading the change, and not from a run.

| change | verdict |
|---|---|
| The lifecycle's tests, `late_votes`, the store's `reopening`, the program's `launch`, `links` and `devnet`: given an anchor, or deprived of it | As strict. `operator.toml` has the same faults and now needs no operator, and `reboot-of-all.toml` tries `confirm` |
| The simulator's `backup` and `old_disk` | Stricter: what asserted a fork must now not fork, and has a control |
| The checker: no old disk is excused | Stricter |
| The oracle's rules for old disks | Stricter, but for a disk that was falsely confirmed or whose anchor was rolled back. There its double votes are excused, and the bound on those who hold its lost votes is 40% where it was 20% |
| The model of a restored log | A stronger claim, but it *assumes* a correct anchor. The store's and the program's tests are what try the anchor |
| The oracle's new limit on outcomes | Right as first written. It was widened by 2 s when seeds failed, which was wrong, and [has been put back](bugs/bug-41-late-outcomes.md) |
| The store's tests of damaged rows, which now damage the log's entry too; `bad_sectors`; the outages, now at every call | As strict, or stricter |
| The follower's `keys_that_began_at_another_height_…`, `behind`, and its fake sources | Stricter |
| The clients' `a_payment_signed_twice_…`, `bad_transfers_and_tampered_…`, the deposits' test, the TypeScript vectors; the ledger's `numbering` | As strict: the same assertions, one of them moved to `attempts` |
| The simulator's bad transfers: half of those of no amount now go to an address of small order | As strict, and the oracle has more rules |
| The tests of budgets and of repair, ported to turns by stake | As strict, once a share that they had stopped trying was put back |
| The archive's world, which can feed a block without its certificate; the feeder's bound; the alerts; the messages' bytes | As strict. The feeder's test still fails without the bound |
| `or_its_name_is_taken`, which now expects a spare anchor; the node's `health`; the ports of the tests' clusters | As strict, or stricter |
| `unseen_heal`: a test that was ignored is now expected to fail | Stricter: it runs, with the same limit |
| The test of liars' questions, whose pace they can now reach; the test of a disk that liars keep busy | Stricter |
| Three of the archive's tests that were expected to fail, and now pass; `mute_liar`; which simulated hosts share a key | As strict, or stricter |
| `serves_on_the_word_of_the_cut_off`, which waits for calls and not for the clock; the set-up of the crowd that downloads a snapshot | As strict: the same assertions |

These changed after `585631d`. No scenario of the check did, nor its judge.

| change | verdict |
|---|---|
| `a_split_across_a_partition_…`, which now needs false witnesses to reach a split | It had stopped asking for evidence during the stall. That was put back, and a third reader finds it a fair replacement |
| The oracle's `splits`; its `lost_window` | Stricter. The second had come to excuse too much, and was put right |
| Gone with the panel: `a_bad_draw_is_rarer_…`, `in_a_small_committee_three_fifths_decide`, `seats_follow_stake_…`, `with_a_fifth_silent_…`; and `two_fifths_decide_…` | The four are rightly removed, and the replacement of the fifth is stricter |
| `one_whose_lost_votes_…`, `it_does_not_resume_where_…`, `a_second_seal_stops_…`, `speak_once`, `hidden_parent`, `forged_in_the_log`, `unseen_heal`, `false_witnesses`, `withholding` | As strict, or stricter |
| The liar `perjure` | Harsher, but it no longer tries a window's first slot |
| `a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed` | **Weaker in `./test`,** which plays 37 of its 2,045 seeds, among them five that fail without the fix. The rest are in the ignored `and_so_in_two_thousand_draws`, which passed when run by hand |
| The test of a return over a thin line | **Its author dropped its limits when it failed,** which was wrong. The one on skipped leaders is back, and the one on time is a test that is expected to fail |
| `second_absence`, `timeouts_are_short_again_…`, which set `last_resort` to zero; the pacemaker's tests; `a_peer_cannot_seem_nearer_…`, `a_final_block_waits_…`; the fuzzer's cluster | As strict |
| `forecast-stall-feeds-itself`; `audit_all` | Stricter |
| `idle-stall`, which is new here | Its sketch had 300 validators and a limit that could not fail. It has 132, and one that the old code misses. Its limit on certificates had been left out, and is back |
| The checker's `check_refusals`, and the lab's audit, which asks again after `busy` | Stricter: every `busy` is recorded, and counted for each question |
| `one_who_has_leapt_over_…`, `an_old_transfer_is_found_…`, `one_client_leaves_room_…`, `labels_that_cannot_be_read_…`; the archive's `World::put` | The first two had come to pass on `busy`. All four now check the answer, and all five are stricter |
| The fakes of the client and the follower; `serves_on_the_word_…`, `a_run_of_rows_…`, `a_bad_start_is_explained`, TypeScript's "nor does a quick height"; `the_spare_of_another_folder_…` | As strict |
| The model's `restore::trust`, `Anchored::live`, the fleet's `Hosts`; the tests of the clock | As strict |
| `after_an_overload_blocks_grow_slowly_…`, `liars_who_drop_pieces_after_an_overload_…`, `Overloaded::lose`, `a_leader_that_we_had_given_up_…`, the outbox's `missing` | As strict. The second asserted the bug, and now has a lower bound |
| The other tests that were expected to fail, and now pass | Moved unchanged |
| The oracle on seed 61001950 | It is wrong there, on the strict side: it counts blocks that had to be empty as having room. It was left as it is |

## What is kept of the audits up to `3fde481`

The audit of `3fde481`, with its other reviews of changed tests, is in full in this file at `136a673`. It judged by [the lab's checker](../docs/testing.md#the-checker), which excuses what the documents admit, and found no broken promise.
Figures and verdicts below are of the commits that they name.

### The witnesses' argument, checked

Someone who wrote none of it redid [the argument](../docs/design/witnesses.md) for 320 seats, and its sums in exact fractions with a script of their own, on `380949d`.
**The argument holds under its three assumptions, and a bad draw has a chance of 2.95 in 10 billion slots.** The rows on a word's time and on restarts are from an earlier check, of 208 seats on `99349b5`.
That found that the code did not keep the first assumption, and it has been mended.

| what | verdict |
|---|---|
| Liars have 112 seats or more | 2.949 in 10 billion, which is one slot in 43 years. Two decided blocks and a credible one with no honest witness both need exactly that. The third rule adds nothing, for it follows an honest vote. |
| Liars and the crashed leave under 112 | 5.9 in 10²⁰. |
| Liars who place their stake | They gain nothing. They were given each number of whole stretches, with the rest spread evenly over some or all of the others. The even spread over all is the worst in both cases, as the theorem says. |
| The fewest seats to decide | 216 is the least that keeps one in a billion: 215 would give 1.4. |
| Silent witnesses | With a fifth silent one block in 20 million is undecided, with a quarter one in 966, with a third 60%, and with two fifths 99.7%. Those are credible all the same. |
| Witnesses that die while they send | They count as liars, and a paced word among 1,200 takes up to 40 ms to leave. One point of the stake more makes the odds 5.4 in a billion for that slot, and five points 1 in 23,000. A liar must lead it too. |
| The two near regions decide alone | **Only if the genesis lists its validators region by region,** as the lab's does. Then each region has its share of the seats to within one, and those two had 216 in each of 2,000 drawn panels. With the same validators shuffled they had it in 60%. That costs time, and nothing else. |
| A word arrives within 160 ms | **It did not.** Liars could [fill the queue](votes-attacked.md) that it waits in, for seconds. Now only the witness's own fan-outs are ahead of it. |
| The same, after the mend | It is not strict. 160 ms is the whole of the longest way, with nothing for the queue: 6 ms for a run of 256, which is now twice as long, or up to 30 if most heads pretend to be far. A peer that has never been measured may have it 80 ms late. The argument needs only the quickest honest word for each block, and a credible block has about 48 of them. |
| Restarts of witnesses | Sound. The reach never falls, and a fence lies beyond it. |
| Restarts of listeners | One that has restarted has forgotten the words that it heard, and one that is six windows behind drops them. Neither is sent them again, so both fall outside the first assumption. No split was made of this. |
| Choosing the chain's id | The odds are for an id that nobody chose. Whoever adds the last entry to the genesis can try ids, and about 3.4 billion panels give a bad one in an early slot that it leads. That is hours of hashing, and buys one stall. |

### Checks that were loosened after they had failed

Someone who wrote none of these changes judged each.

| commit | change | verdict |
|---|---|---|
| `4a2218b` | The oracle took more windows to have been waited for, and so excused more paused honest leaders. | **Looser.** It made three failing seeds pass with no change to the validator, though honest leaders lost their turns in them. Pausing is gone, and the whole excuse with it, so the check is now stricter than before that commit. |
| `c80d163` | `junk-funded` limited the p99 to 3 s, not 2. The 2 s went to a figure that leaves out the time that a client spends with the liar. | **Looser, and restored.** The cause that it gives is right, but a merchant waits for that time too, and a client that left sooner would shorten it. Both figures now have 2 s, in `junk-funded-long` too. The whole wait misses it: 2,466 and 2,496 ms, in one run each. |
| `2799f25` | The three crowds run for 180 s, not 45, with the same limits. | **Right about memory, looser on time, and now repaired.** With no flood at all, warming up took 28 of the 30 MB, so the old limit measured that. A steady leak now fails at a quarter of the pace; a single step in the first minute has only the limit of 1,000 MB. But a slow onset could hide in four times as many transfers. `29bdd5b` gave the first 45 s the overall limit again, and they now have that of the victim's region too. |
| `25def5c` | The limit on memory's growth under junk moved to runs of 180 s. | **Looser, and repaired.** The junk had expired before the third that is judged. It now lasts to the end, and `junk-funded-long` misses: 32.0 MB against 30. |

### The changed checks, reviewed

Someone who wrote none of it read each change from `25def5c` to `d6769c6` in the tests, scenarios, liars, planted bugs, the oracle, the checker, the report and the promises,
and looked for any that asks less. The question was each time whether the old check was wrong, and whether the new one is as strict. Figures are from the simulator and from forecasts.

These asked less.

| commit | what changed | verdict |
|---|---|---|
| `08aea5d` | After `hiccups` had missed its 10 s with 14.3, its test judged only the time after the faults. | **Partly restored, and a listed miss.** Put back whole, it passed with 5.6 s, and with 10.4 s failed a few commits later. That figure is from the faults, when nothing is promised. It stays in the scenario. The test again has the limits on certificates and skipped leaders, which it had dropped too. The time after the faults does tell: with pausing, 187 of 509 later slots took over 2 s, and up to 9.8. |
| `1d1bda7` | After one seed had forked, the test of a revoked log turned skip-ahead off. | **Restored.** It plays both ways, on the same seeds, and passes; without the revocation it fails. That seed passed by timing alone. |
| `a35e0af` | After slow disks had failed 11 seeds of 600, the oracle silently allowed for syncs that outlast a slot. | **Now a listed miss.** Two syncs of 900 ms cannot fit into 2 s, but skipping an honest leader is no such necessity. Each seed is judged strictly first, and `sim` prints every one that misses. |
| `73d42c9` | After a real run had failed with 3.0 s, a validator that was cut off got 2 s plus the time that it had missed, to announce its blocks. | **Checker: accepted.** No fixed time covers any backlog, and it still asks all that it did on `25def5c`, with a bound besides. The bound is wide: about 11 s in that run. **Report: restored** for outcomes, for it had loosened the limits of six scenarios. `slot_certified_max_ms` rightly counts certificates now. |
| `f13b713` | In a plan with any fault from outside, the lab confirmed every waiting validator's disk. So the restart of all in `fleet-faults` had help with everyone running. | **Tightened.** There is no help once those faults are over and 80% can answer. Only a unit test has run this. |
| `15ced19` | A window's later blocks lost their empty first slice, so `drip` ended them a step sooner: 600 ms late, not 720. | **Restored**, to 720. |
| `84190bf` | An early slice may name no parent. The rival block that `equivocating` and `mix` ended with such a slice was then invalid. | **Restored.** They wait for a slice that names one. |
| `bbeaaca`, `b06a0d9` | The new test of a network that is far too slow was judged at 300 to 500 s, not 60 to 180, and then got another plan. | The new plan is harder, and stays. **The first is restored** beside it, and passes. |
| `2d84eaf`, `521329c` | `links_that_are_too_thin_show` wanted the chain to fail on 5 Mbit/s, then to be slow there, then on 4. | **The old test was wrong:** it checks the model of links, and failed when the chain got better. Failure is still required, at 2 Mbit/s. Added: 5 Mbit/s must show too. |

### The earlier audits

| commit | what ran | failures |
|---|---|---|
| `520d920` | nine runs on a busy machine | no promise broke, but 38 transfers expired in `audit-stall`, which allows none |
| `65a8387` | 22 runs on a busy machine, 48,000 seeds | four runs broke the two seconds, after a restart of all or a heal, and four seeds failed. Five runs on `b3c6752` passed |
| `f74b615` | 25 runs on a quiet machine of 32 threads, 150,000 seeds | none |
| `781643d` | 23 runs, 150,000 seeds | `large-committee` took 2,215 ms after a heal, seed 89066 took 2,250 for a slot, and seed 73910 skipped an honest leader |
| `6a09e91` | 23 runs, four forecasts, 150,000 seeds, 383 tests | seeds 50021 and 1038040, and one forecast |
| `d8857b9` | 22 runs, two forecasts, 150,000 seeds | none, though `floods` had a p99 of 27 s |
| `77304df` | 22 runs, five forecasts, 150,000 seeds | seed 1025428 stalled for good, and seed 51508 skipped an honest leader |
| `1cb9262` | 14 runs, 100,000 seeds | seed 31975 and `stake-leaves-and-returns` each skipped an honest leader |

The audit of `520d920` is in full in this file at `3fde481`, that of `65a8387` at `7bc0931`, that of `f74b615` at `65a8387`, that of `781643d` at `a6ef4ae`, and that of `6a09e91` at `b6a1e72`. [checks.md](../docs/testing.md) lists the bugs.
