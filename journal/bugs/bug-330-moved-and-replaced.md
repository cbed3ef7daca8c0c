# 330. A validator that had moved lost its address when its key was replaced

**How it showed.** The old key restarted on its entry's port, which the new key had taken. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** A name in `moved` meant only the latest keys of that name.

**The fix.** A validator's own name means its own key.

**The test.** `a_validator_that_has_moved_stays_there_when_its_key_is_replaced` fails without it.

**The cost.** None. In a peer's config, the name still means the new key alone.

**The fix is undone.** A model that tested the fix, and wrote none of it, gave all configs one `moved` table, with the new key's address. The old key took that port and could not restart, where 0.2.0 voted. A name cannot say which key it means, so a real fix must let `moved` name a key. `a_replaced_key_does_not_take_its_successors_address` fails with the first fix, whose own test is now expected to fail.
