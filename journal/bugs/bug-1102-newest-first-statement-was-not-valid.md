# `verify` called a true statement not valid, if it was made with `--newest`

**Who found it.** A model that tested the clients of 0.4.0, and wrote none of them.

**How it showed.** It said that the file lists a transfer twice, or out of order.

**Cause.** That option prints in falling order, and the check took only rising order.

**Fix.** It takes either strict order.

**Cost.** None.

**Test.** `a_webhook_gets_every_payment_in_order_across_kills_and_a_statement_finds_each` verifies such a statement, and a shuffled one.
