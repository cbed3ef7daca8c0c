# 1101. `freeze` and `thaw` gave status 1 for an order that took effect

**Found** by a model that tested the clients on real processes, and wrote none of them.

**How it showed.** An order was interrupted while it waited, or its output could not be written. The status was 1, which means "never", and the account was then frozen or thawed.

**The cause.** `transfer` and `submit` turn every failure after the sending into status 3. The guardian's commands did not.

**The fix.** They do. It costs nothing.

**The test** is `an_order_that_takes_effect_never_gives_status_1`, which failed before.
