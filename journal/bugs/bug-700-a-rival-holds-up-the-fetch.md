# 700. Unchecked slices of a rival held up the notarized block

**Found** by a model that tested the routing around slow validators, and wrote none of it.

**The fault.** Once a slot is notarized, its slices get no more checks. If they were an equivocating leader's other block, they made nothing, as they should. But they stayed open, and so passed for the notarized block on its way.
The resolver then fetched that block only when the ledger had stood still for 1.1 s. A leader could do this to the next leader in each of its slots. No unchecked block was executed or voted for.

**The fix.** Slices that turn out to make another block than the notarized one are closed. If a fallback certificate names the rival after all, it is fetched and checked.

**The test** is `unchecked_slices_of_a_rival_do_not_pass_for_the_notarized_block`. The fault was found by reading, and was not timed on real processes.
