# 334. `balance --min-height 0` fails at a node that restarted in a stall

**How it showed.** With two of four down, a third restarted and said `catching_up`. It was found by a model that checked a record of clients' requests against the promises, and wrote none of the code.

**The cause.** A node gives no balance until it is serving, and in a stall it cannot learn that it has caught up.

**The fix.** None was tried: it is open. Two promises conflict. A node with an old disk must not answer before it has caught up, and one that cannot reach its peers may not know that its disk is old. A refusal is the safe side.
An anchor does not help. A receipt leaves before its block is logged as final, so after a kill even a whole log may trail one, and no read may.

**The test.** `one_that_restarts_in_a_stall_gives_a_balance_of_any_age` is expected to fail.
