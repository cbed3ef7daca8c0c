# 305. `TidewaterSlotsSkipped` was blind for 20 minutes after a change

**Who found it.** A model that tested the product against outside programs, and wrote none of the code.

**How it showed.** With a third of the slots skipped, the alert resolved at a boundary.

**The cause.** It divided by the rate of the slot's number, which leaps by 10¹⁰ there.

**The fix.** It divides by skipped slots and final blocks together. No other alert or panel uses that number.

**The test.** The last case in `ops/alerts.test.yml` fails without it.

**The cost.** None.
