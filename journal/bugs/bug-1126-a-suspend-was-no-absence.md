# A validator took a suspend for no absence

**Who found it.** A model that reviewed the design of 0.4.0 by reading, and wrote none of it.

**How it showed.** It has not been shown on a suspended machine. A validator that wakes after a whole change of committee would take blocks without asking its sources.

**Cause.** The state machine's time came from the monotonic clock, which stands still in a suspend. Also, absence was counted only from the ledger's last move, and a block that had passed the door before a pause can move it afterwards.

**Fix.** The machine's time comes from `CLOCK_BOOTTIME`, so to every timer in it a suspend is now a pause, which they handle. A second clock for the door alone would have left the others blind. The door also counts from the last news that reached it.

**Cost.** None. Outside Linux there is only the monotonic clock.

**Test.** `a_validator_that_wakes_from_a_suspend_asks_its_sources_before_it_takes_a_block`. It moves the machine's clock by a hook, so it shows that the machine goes by that clock, and not what the kernel does.
