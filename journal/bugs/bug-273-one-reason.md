# 273. `submitMany` gave all declined transfers one reason

**How it showed.** Three transfers that were declined for three reasons all got `insufficient_funds`. A model that tested the clients, and wrote none of them, found it.

**The cause.** They shared the batch's error.

**The fix.** Each gets an error with what each node said of that transfer.

**The test.** "each declined transfer of a batch has its own reason" failed before.

**The cost.** None.
