# 385. `submitMany` let a saved batch expire if its source awaited

**How it showed.** With no fault, 300 of 1,000 saved transfers expired when they were read back at 2 ms a row. It was found by a model that tested the clients, and wrote none of them. Rust had the same fault.

**The cause.** A batch left as soon as its source had nothing ready, and room was counted in batches. So about ten transfers were in flight at a time. Only Python let a batch fill.

**The fix.** Python's batch has moved to the Rust client, and both use it. It waits an eighth of a slot for each batch in flight. Room is counted in transfers, within 24 batches. TypeScript keeps its four, for a browser has six connections, and waits up to half a second.

**Two more faults of `submitMany`,** from the same model. A source whose clean-up threw ended the whole process. A source that filled one object again had only its last transfer sent, and got that receipt for each. The first is now caught, and each transfer is copied as it is read.

**The tests.** `a_source_that_waits_for_each_transfer_…` in Rust and TypeScript, `a source that fails to close …` and `a source that fills one object again …` each failed before.
TypeScript's `what has been signed is sent …` sent one transfer twelve times and counted lines, which held only while each had a batch of its own. It now sends twelve different ones, and a second test makes the room run out.

**The cost.** A transfer may wait up to three slots for its batch while many are unsettled. In a stall one `submit_many` may hold 25 connections to a node, where it held nine.
