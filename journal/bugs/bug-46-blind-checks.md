# 46. The checks were blind in places

**Found** on `136a673` by an independent reader of our own notes and failing seeds.

**How it showed.** Seeds and runs passed with bugs 1 and 2 in the code, and nothing caught the planted bug `logged-unchecked`.

| the cause | now |
|---|---|
| The oracle and the checker excused some double votes of old disks | The checker excuses none. The oracle excuses only those that follow [a blunder](../../docs/testing.md#the-simulator), and fails any other log that is trusted without all its votes |
| Once too much stake was excused, any failure ended the seed with status 0, a fork too | That ending is gone. Blunders are drawn only where every promise is still owed |
| A seed that stayed split ended before the last checks of safety | It passes them first |
| The simulator and the lab confirmed any intact disk in a stall | Only after a reboot, and not while 60% keeps the chain moving. A seed in which anyone else waits for an operator fails |
| The oracle timed only certificates | It times outcomes too, with 2 s more for each window of a leader who lies or does not vote |
| The oracle took every `busy` | It takes ten seconds of them in a row |
| The checker took every `busy` | So does it. The audit asks again for up to 30 s, and records each answer |
| The checker still excused a split across a partition, once [the witnesses](bug-23-split-vote.md) prevented it. A reader of the documents found that | It excuses no split: `no_tally_and_no_evidence_excuses_a_stall` |
| The attack of `logged-unchecked` no longer came to a vote | Its test looks into the log, and fails with the bug |

[promises.md](../../docs/testing.md#what-the-checks-let-pass) lists the excuses that stay.

**Tests.** The checker's `no_disk_excuses_a_double_vote` and `a_validator_is_not_excused_for_being_busy_without_end`, the oracle's `a_validator_may_be_busy_for_under_ten_seconds_in_a_row`, and [the planted bugs](../../docs/testing.md#planted-bugs) of logs and anchors. No planted bug tries the new limits on outcomes and on `busy`.

**What it cost.** Nothing in a validator. Seeds that have a crash play differently, for half of them now have reboots.

**Attacked.** Any block that a validator served ended its run of `busy`, so it could refuse one block for ever. The checker now also counts each question alone: `nor_for_one_block_while_it_serves_others`.
The audit's asking again excuses nothing, for each answer is in the record.

## What stays open

Timing outcomes found [a miss of the two seconds](bug-41-late-outcomes.md). For a short while the oracle allowed 2 s more because of it. It no longer does.
