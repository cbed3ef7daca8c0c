# 330. A validator that had moved lost its address when its key was replaced

**How it showed.** The old key restarted on its entry's port, which the new key had taken. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** A name in `moved` meant only the latest keys of that name.

**The fix.** A validator's own name means its own key.

**The test.** `a_validator_that_has_moved_stays_there_when_its_key_is_replaced` fails without it.

**The cost.** None. In a peer's config, the name still means the new key alone.
