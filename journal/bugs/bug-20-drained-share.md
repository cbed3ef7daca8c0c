# 20. One key took the whole share for catching up

**Found** on `136a673` by an independent attacker of peers' messages; and by an independent reader of our own notes and failing seeds.

**How it showed.** A validator with 0.1% asked everyone for an old block 2,000 times a second (`forecast-drain`). Of nine that restarted, four caught up, in up to 22.6 s, and a slot took 5.8 s.

**Cause.** A request was served or refused as it came, so each token went to whoever asked most often. What was kept for a modest peer was an equal share among all validators, whether they asked or not.

**The fix.** Requests wait for up to 100 ms at a [desk](../../crates/rotor/src/desk.rs), and those who are asking [take turns](../../crates/chain/src/turns.rs). The next is whoever is least ahead of its stake's part, and among equals the larger stake.
So neither asking often nor splitting a stake gains anything. The rule of modesty is gone. A block that does not exist costs a look at the disk, and none of the share.

**Tests.** `one_who_catches_up_gets_its_stakes_part_of_the_share_however_many_keys_drain_it`, and `a_peer_that_asks_seldom_gets_its_stakes_part_beside_any_number_that_never_stop`, with 19% in up to 1,199 keys.
In `forecast-drain`, whose liar now also asks for a real block, all nine catch up, in up to 7,055 ms, and the longest slot takes 541 ms. With no such liar the old code took up to 7,915 ms.
With 19% in six keys, the first three catch up in up to 14,430 ms, and the longest slot takes 513 ms.

**What it cost.** A source says *busy* after up to 120 ms, where it did at once: [19](bug-19-choked-repair.md) has the figures. Beside a flood, a validator with very little stake is sure only of as little.

**Attacked.** Both tests fail when requests are served or refused as they come. Liars who time their keys broke the turns in two ways.

- Ties always went to the larger stake, and waiting earned nothing. So 190 keys that asked in rotation always had one with no lead, and a slightly smaller validator got none of 2,673 turns, where 13 were its due.
  A larger stake now never overtakes twice running, and it gets 13 or more. That costs a validator with 5% a little: it got 542 turns at worst, of 556. The test is `liars_who_ask_in_rotation_keep_no_stake_from_its_part`.
- While one liar waited at its own limit, whatever another peer took of the rest counted as a debt. When a second liar joined, that peer got 6 answers in 10 s, where 355 were its due.
  Leads are now counted from whoever takes the turn. The test is `what_nobody_else_could_have_taken_is_not_held_against_a_peer`.

In `forecast-drain` all nine then catch up in up to 6,934 ms.

## Liars who queue in rounds

An independent reader of the budgets found a third hole. A validator lost its place whenever it had nothing waiting. So 228 keys that all joined the line at once were always before one that seldom asked, and it was turned away
before they had been served. It now keeps its place while it is away: the time at which it was last served or ahead. `liars_who_queue_in_rounds_keep_out_nobody_who_seldom_asks` failed before, and now has all 20 requests answered.
That costs 16 bytes for each validator at each desk. It was shown on the desk alone, and not on real processes.

## What stays open

**A very small validator cannot catch up beside liars who drain the share.** The same reader found it. In [`forecast-drain-small`](../../scenarios/forecast-drain-small.toml) one with 0.02% of the stake, among eight, gets its due beside a liar's 19%:
a thousandth of each peer's share for catching up. That is less than the chain grows by. It needs a second with no liar, and has not caught up after 30 s with one.
The test is `a_very_small_validator_catches_up_beside_liars_who_drain_the_share`, which is expected to fail.

**A floor was tried:** at each desk, every key counted for at least some part of the average stake. These are the first seeds of that test, and the times are until the small validator had caught up.

| floor | at its 2,000 transfers a second | at 8,000 | what 19% in very many keys could count for, by arithmetic |
|---|---|---|---|
| none | not in 30 s | not in 30 s | 19% |
| a hundredth of the average | not in 30 s | not run | 20% |
| a twentieth | 8.1 to 10.2 s, in three seeds | not in 30 s | 24% |
| a quarter | not run | 9.1 and 9.9 s, in two seeds | 44% |

It lost because it mends the test and not the bug. The floor that is needed grows with the load, and a sixth of the full load already takes more than a twentieth.
And liars get the floor for each of their keys, which is the bug above: with a quarter, a small validator that is above the floor could lose over half of its part.

By arithmetic, a validator with an average stake gets five whole shares if it asks all its peers, in a committee of any size.
So this takes a stake that is a small part of the average.
