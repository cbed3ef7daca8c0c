# 287. Transfers expired in the clients' own queues

**How it showed.** In Python, 4,097 of 40,000 expired if the caller took 16 ms over an outcome, over 10,000 of 25,000 with small blocks, and half of those from a slow source that never awaited. In TypeScript a funded sale expired behind an unfunded one. It was found by a model that tested the clients, and wrote none of them.

**The cause.** Transfers were taken from the source before there was room, and sent only when the caller or the source let the loop run. What was in flight took no account of the block limit. By reading, Rust's batches also stood still while its caller did.

**The fix.** In all three, batches go on by themselves, the source is asked only if there is room, and a transfer that it has begun is sent even if the room has gone. No more is in flight than full blocks carry in a quarter of a transfer's life. Python's batches are filled in Rust, and leave on time though Python is blocked. Its `sign_many` reused one expiry for a second, which on short slots was a whole life, and now does so for an eighth of that life at most.

**The test.** `test_batches.py`, and `what_has_been_signed_is_sent_…` in Rust and TypeScript, failed before. `small_blocks_carry_all_…` was written with the fix.

**The cost.** One more batch can be in flight. Python's wait up to a slot to fill while others are out. In TypeScript, and on one thread in Rust, a source or a caller that blocks the thread still holds everything up.
