# 1113. A validator that had moved looked for its new key at its own address

**Found** by a model that tested the operator's tools on real processes, and wrote none of them.

**How it showed.** A validator had its own name under `moved`, and kept running while its key was replaced. It dialled the new key at its own address. A chain of one stood at the boundary until it was restarted.

**The cause.** Its address was filed under its key only at a start that already knew of the successor. Until then the address went with the name.

**The fix.** It is filed under the key at every start. It costs nothing.

**The test** is `a_running_validators_address_does_not_pass_to_the_key_that_replaces_it`, which failed before.
