# 902. `await-restart` waited an hour to say that there was no turn

A validator with a third of the stake, or a long `--downtime`, seldom has so many slots in a row that others lead. That was [known](../intents-attacked.md#what-is-left).

**The fix.** An epoch's leaders are known ahead, so the command looks for its next turn, up to the timeout or a day. It says when that comes, or fails at once. It does not look while a change is announced, for that draws new leaders.
Slots pass faster where leaders are skipped ahead, so it may refuse a turn that would just have come in time.

**The test** is `a_restart_that_has_no_turn_…`. Before, it failed after its 100 s.
