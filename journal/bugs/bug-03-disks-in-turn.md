# 3. Disks that were replaced in turn destroyed old blocks

**Found** on `136a673` by an independent attacker of the store and the archive; and by the first check of the promises; and by an independent reader of our own notes and failing seeds.

**How it showed.** Four of five validators started with an empty folder, one at a time, each once the last said `Healthy.` Nobody lied. 25 volumes were left with one share, and were
`unavailable` for good, while all five went on saying `Healthy.` Our own guide and two error messages told operators to empty the folder.

**Cause.** Remaking ran at 2 MB of history a second, for fetching and resting took turns. All remade newest first, so all lacked the same volumes longest. And nothing tied the status or the advice to the shares.

**The fix.**

- [The mender](../../crates/archive/src/mender.rs) takes what the line can spare, from 4 to 20 MB/s, and sends for stripes ahead. It halves at the first queue that pings show, so an idle chain is now sounded while shares are remade.
- Each validator goes round the volumes [from a place of its own](../../crates/archive/src/route.rs). Making the weakest volume first, by peers' words, lost: in a model of 1,200, liars brought the stake that
  can be emptied within one remaking down to 42%, against 71%. A plain round lost too: all who began in a quiet stretch went through the next busy one together, and the weakest volume had 1 holder of 15.
- A validator that lacks shares is ["voting, but not whole"](../../docs/design/archive.md#scrubbing-and-remaking) in `tidewater status`, the API, the dashboard and an alert. `/health` does not wait for it.
- No document or message says to throw `shares/` away, and [the guide](../../docs/guide/recovering.md#replacing-disks) has it copied.

**Tests.** The archive's tests `remaking`, above all `four_disks_of_five_are_replaced_in_turn_and_no_block_is_lost`, and the node's `one_who_lacks_shares_is_healthy_but_not_whole_until_it_has_remade_them`.
The planted bugs `remade-slowly` and `remade-in-one-order` undo the fix.

**Two of the first reproductions now** lose nothing, and [a third](#what-stays-open) still does. Each of the two has five real validators on five continents, and a disk is emptied every 16 s.

| run | history | one validator remade it in | MB of history a second |
|---|---|---|---|
| 8,000 transfers a second for 280 s | 358 MB | about 23 s | 15 |
| `disks-in-turn`, in which clients read old blocks meanwhile | 282 MB | about 27 s | 10 |

In simulated time, ten validators with full blocks make 12.7, and 11.7 while 19% drips its cells and 20% is gone. That was 8.4 until peers who keep an eighth of a request back were asked last.
Liars cannot raise the pace or choose the order. They could slow it, which is [mended below](#three-more-fixes).

On thin lines, with 2,000 transfers a second, no slot was skipped. Each figure is of one run, so the 12 ms may be noise. There it uses only a part of the line, for each stripe comes as a burst that looks like a queue.

| each validator can receive | MB of history a second, before and after | p99, before and after |
|---|---|---|
| 100 Mbit/s | 1.5 and 2.1 | 888 and 900 ms |
| 50 Mbit/s | 0.5 and 0.8 | 996 and 1,008 ms |

**What it cost.** While it remakes, a validator pings as under load, fetches up to 20 MB/s, and awaits 4 MiB at a time where it awaited 2. The API's status has a new field.

**Attacked.** It said that it was whole when it was not, in three ways. All are mended.

- Any file that was not empty passed for a share. A real validator whose 105 shares had all been cut in half said that it lacked one, and learned of the rest only as they were scrubbed. A start now checks
  every label (`files_that_are_not_its_shares_never_make_it_whole`). That reads 800 labels a second at most, so on a year-old chain it is not whole for half an hour after each start, and remakes nothing meanwhile.
- On an empty disk it lacked nothing until it had heard how long the chain is. It now lacks at least one share while it does not serve, which the node's test checks.
- `tidewater status` left the line out while the validator was catching up, banned, waiting for answers or without its disk, and the guide says to wait for that line to go.

What held: six real validators with 160 MB of history, of whom four were emptied, each once the last was whole, lost none of 60 volumes. Liars' pings move nobody's pace.

## Three more fixes

**Liars slowed the pace.** A stripe waits for its slowest cell, and one who answered or refused just in time was asked as often as any. Now those are asked first whose longest wait has been the shortest,
and a refusal counts as the longest. The test is `liars_who_answer_just_in_time_do_not_slow_remaking`. The cost is that near and idle peers serve more of the cells. The runs on real validators above are from before this.

| MB of 61 MB of history a second, in simulated time, with a fifth gone | before | after |
|---|---|---|
| nobody lies | 9.5 | 9.5 |
| 19% answers just in time | 8.0 | 9.5 |
| 19% refuses just in time | 7.3 | 9.5 |

**A damaged cell counted as whole after a start,** as after a bad copy of `shares/`, and even if it had been found before. Now every cell is read once after a start, at up to 32 MB/s, and until then the validator is not whole
(`one_whose_cells_are_damaged_is_not_whole`). A year's shares at full load are 0.7 TB, so that takes at least six hours, in which `TidewaterNotWhole` fires. Votes, upgrades and remaking do not wait for it, nor does its word in a roll call.

**A volume that peers were waiting to drop was not sent for ahead.** Now it is. On 16 seeds, the longest that `dropping_resumes_as_soon_as_four_fifths_are_back` takes went from 5.1 s, on five of them, to 4.8.

**Attacked.** That read gave up a share for each read that failed, and went on at once. So one second in which no cell could be read had all 44 shares of a test remade, where the scrub alone gives up 14. The survey of labels did the same.

## A failed read is not damage

Both, and the scrub, took a read that failed for a share that was spoilt. Now [such a share is only in doubt](../../docs/design/archive.md#scrubbing-and-remaking): it is not vouched for, and is read again after 8 s. It is remade only if that fails too,
and is still tried until then. The tests are `cells_that_…` and `labels_that_cannot_be_read_for_a_moment_after_a_start_do_not_have_the_shelf_remade`, in the second of which 44 shares were remade,
`a_disk_that_is_out_for_long_costs_only_the_shares_that_are_remade_meanwhile`, and `shares_that_can_never_be_read_are_made_again_and_not_vouched_for_meanwhile`.
It costs 8 s before a share with a bad sector is remade, and a read of that sector every 8 s until then.

**Attacked.** A share that could be read again stopped being lacking while its new draft was half written. Its blocks were then dropped, and the update before that wrote into the same draft. So a sound share was replaced by a spoilt one,
and vouched for. Blocks now stay while their share is in hand (`a_share_that_can_be_read_again_while_it_is_being_remade_is_not_spoilt`). The two tests of a moment's outage allowed half the shelf to be remade, and now allow none.
That mend then held in 60 simulated runs of a disk that came and went at random during the remaking. Without it, the 32nd spoilt the share. Those runs are not kept as a test.

## Peers share the remaking

One empty disk fetched the whole history, which after a year at full load is 303 TB. Now [donors rebuild volumes for it](../../docs/design/archive.md#scrubbing-and-remaking), and it fetches only its shares of those.
Its own round goes on beside that, so the worst that donors can do is not to help.

Each row is one run in simulated time, with equal stakes, volumes of 1 MB, and 100 ms each way. *Alone* is the same code with its appeals dropped. *Queues* hold the remaker to its least pace.

| validators | history | the remaker's line | seconds, alone and helped | MB taken in, alone and helped |
|---|---|---|---|---|
| 16 | 131 MB | free | 11.3 and 9.3 | 133 and 121 |
| 16 | 131 MB | queues | 65.5 and 20.3 | 133 and 49 |
| 64 | 393 MB | free | 29.6 and 20.4 | 403 and 251 |
| 64 | 393 MB | queues | 206 and 40 | 403 and 79 |
| 64 | 393 MB | free, and a liar accepts all that the remaker has already | 29.6 and 21.7 | 403 and 277 |

Volumes so small are bound by round trips, and full ones are 250 times as large. **The gain at full size has not been measured.** By the budgets, a donor among 1,200 takes about six minutes over a full volume, so all together make
a year's shares in about four days, where it was 230 to 350. A liar who holds every donor to its own draw makes that about four times as long. Donors that are busy with clients, or see queues, do not help at all.

**Tests.** The archive's tests `gifts` compare each case with the same remaking alone. Among twelve real validators at 300 transfers a second, donors made 7 of the 53 shares that an emptied one remade. Liars feign empty disks in the simulator, and the mangler, the flooder and the fuzzer have the new messages.

**What it cost.** It is a new protocol. And any one key can keep every validator at work as a donor for good: up to 4 MB/s each, or about 150 reads of its disk a second among 1,200, and pings as under load.
To see what that does to thin lines, we gave the simulator's hosts a line with a queue of 100 ms, which is not kept. Three of 16 validators appealed without pause for 40 s, on two or three seeds for each row. No slot was skipped.

| each validator's line | transfers a second | the donors take, in Mbit/s each | the p99 of 610 to 780 ms rises by |
|---|---|---|---|
| 30 Mbit/s up | 2,000 | 3.8 | 1 to 11 ms |
| 30 Mbit/s down | 2,000 | 5.3 | 9 to 10 ms |
| 30 Mbit/s up | 6,000 | 1.1 | 1 to 10 ms |
| 30 Mbit/s down | 6,000 | 3.8 | 1 to 11 ms |
| 10 Mbit/s up | 2,000 | under 0.1 | 1 to 10 ms |
| 10 Mbit/s down | 2,000 | 0.9 | 20 to 40 ms |

Those times were read every 10 ms. The same on real processes showed nothing, for the machine was so busy that the controls skipped most of their slots.

## What stays open

Disks can still outrun it. Six validators with 160 MB of history, of whom four were emptied 3 s apart with no regard for "not whole", lost 3 volumes, where they had lost 25. On a machine with ten times more work than cores
they lost far more, for remaking gives way to all else.

Without donors, as among fewer than about eight validators, a year at full load still takes 230 to 350 days to remake. Nothing is lost while the stake that is emptied within one remaking is at most 60%, or 40% beside liars.
Disks that die at a few percent a year are far from that. A round of new hardware without copying `shares/` is not, and no pace or order makes it safe.
`disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block` is expected to fail.

A liar that has been as quick as the honest can still be late once, and again when that has been forgiven, a minute or two later. Nine who took turns at that cost nothing: 6.2 s with them and without.
Hundreds who take turns have not been measured.
To wait for none of them, every stripe would have to be fetched one and a half times, which costs more than they do.

A cell that rots while the validator runs counts as sound until it is next read. No fix can close that, for only a read shows it, and a faster scrub would only shorten it.
Its test was deleted, and [the tests of bug 202](bug-311-loosened-tests.md) have taken its place.
