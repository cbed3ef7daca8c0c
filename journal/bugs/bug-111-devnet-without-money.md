# 111. A devnet did not start once Alice had no money

**Found** on `15cec84e` by an independent tester of operations.

**How it showed.** After all of Alice's money had been paid to Bob, every `tidewater devnet` on that folder ended with "the first transfer failed".

**Cause.** Each start pays 100 from Alice to Bob, and any failure of that was fatal.

**The fix.** If that transfer is refused for her balance, the devnet says so and goes on.

**The test.** `and_after_alice_has_spent_her_money` failed before.

**What it cost.** With `--json`, such a start has `null` for its `receipt`.

**Attacked.** Another tester started devnets whose Alice had 150, 100 and nothing, and each ran.
