# 40. A lost slice among few

**Found** on `136a673` by an independent attacker of stalls; and by an independent reader of our own notes and failing seeds.

**How it showed.** Seed 61473523 skipped an honest leader on a healthy network. Aimed at, one burst that was dropped on the leader's side cost its window in 3 of 20 seeds among three validators,
6 among four, which is the devnet, and 2 among five. Among six or sixteen it cost none.

**The cause.** Both ways of mending the loss took a committee of some size for granted.

- A leader dealt a slice again once five echoes were overdue, and each relay sends one.
- A validator asks the nearest of three peers for missing pieces. Among four that is always the same one, so two voters asked each other, and never the leader.

**The fix.** Where there are under five echoes, all of them being overdue is enough. That does nothing if a little got out, for then one relay echoes. So a validator with six peers or fewer also asks the slot's leader.

**The tests** are in [`lost_slice.rs`](../../testing/sim/src/attacks/lost_slice.rs): the first reproduction at five sizes, and the same with one piece let through. Without the fix they fail in 11 and 12 of 100 cases, and with it in none.

**The cost.** Among seven validators or fewer, the pieces of an overdue slice may come twice. Larger committees send what they did. No format changed.

**Attacked.** It held among 2, 4, 7, 8, 9 and 11 validators, with 0, 1, 3 or 8 pieces let through: no failure in 192 cases.
