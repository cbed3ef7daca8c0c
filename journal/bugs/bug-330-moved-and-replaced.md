# 330. A validator that had moved lost its address when its key was replaced

**How it showed.** The old key restarted on its entry's port, which the new key had taken. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** A name in `moved` meant only the latest keys of that name.

**The fix.** While its name means its own key, a validator notes that address in the file `moved`. Once replaced, it keeps to that address, and does not look for its successor there. `moved` also takes a vote key in a name's place.

**The test.** `a_validator_that_has_moved_stays_there_when_its_key_is_replaced` fails without it. It used to move the validator only after the replacement, when nothing can tell which key the name means. It now moves it before, as the bug's report does.

**The cost.** One small file. A key that was replaced before its first start on this release has none, and needs its vote key in `moved`.

**A failed attempt.** At first a validator's own name always meant its own key. A model that tested that fix, and wrote none of it, gave all configs one `moved` table, with the new key's address. The old key took that port and could not restart, where 0.2.0 voted. `a_replaced_key_does_not_take_its_successors_address` fails with that fix.
