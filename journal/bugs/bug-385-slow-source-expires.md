# 385. `submitMany` let a saved batch expire if its source awaited

**How it showed.** With no fault, 300 of 1,000 saved transfers expired when they were read back at 2 ms a row. It was found by a model that tested the clients, and wrote none of them. Rust had the same fault.

**The cause.** A batch left as soon as its source had nothing ready, and room was counted in batches. So about ten transfers were in flight at a time. Only Python let a batch fill.

**The fix.** Python's batch has moved to the Rust client, and both use it. It waits an eighth of a slot for each batch in flight. TypeScript waits up to half a second.

**Two more faults of `submitMany`,** from the same model. A source whose clean-up threw ended the whole process. A source that filled one object again had only its last transfer sent, and got that receipt for each. The first is now caught, and each transfer is copied as it is read.

**The tests.** `a_source_that_waits_for_each_transfer_…` in Rust and TypeScript, `a source that fails to close …` and `a source that fills one object again …` each failed before.
TypeScript's `what has been signed is sent …` sent one transfer twelve times and counted lines, which held only while each had a batch of its own. It now sends twelve different ones, and a second test makes the room run out.

**Tried and undone.** We allowed 24 small batches, so that declined ones would not take all the room. A model that tested that, and wrote none of it, had two clients shut out of the proxy in a stall: each batch takes about four connections, and we had reckoned one. The Rust test was written for those 24, with 200 transfers, and now has 50.
We also gave each outcome the source's own object, unless it had changed. That model changed it a moment later, in three ways. An outcome now always has the copy.

**The cost.** A transfer may wait up to a slot for its batch while many are unsettled. TypeScript's half second takes no account of the slot: with lives of under a second, on overloaded cores, 14 and 55 of 200 expired, against 1 and 14.
It now waits for a quarter of the life at most. `a transfer with a very short life …` failed before. The expiries hardly came back on real processes: with lives of 0.4 and 0.6 s, 1 of 600 expired without that limit, and none with it.
A source that blocks the thread still holds its last transfers back, and a test of that is expected to fail.
