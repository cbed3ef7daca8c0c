# 289. Calls outlasted their timeouts, and ignored an abort

**How it showed.** With a paused node, four TypeScript calls took twice `timeoutMs`, and `transfer --timeout 2` took 9.6 s. An abort did not end a call whose signer or source was idle. A model that tested the clients, and wrote none of them, found it.

**The cause.** Each step had its own timeout, and the caller's own promises were awaited bare.

**The fix.** `Validators.inTime` gives all steps one deadline, and `unlessAborted` races the caller's promises. `transfer` gives up on the height at `--timeout`, or at 4 s if that is longer.

**The test.** "a call of several steps has one timeout" and "an abort ends a call whose signer or source is idle" failed before. The program's part has no test.

**The cost.** None.

**Later.** The balance that `transfer --all` reads now shares the height's deadline. `the_timeout_bounds_the_balance_…` failed before. [Bug 264](bug-264-retired-keys-forge.md#the-fix-tested-again) tells of a wait that made short timeouts fail.

**A timeout under 4 s** did not bound signing. It does now, unless a node has proven a height by then: the wait for a silent one beside it may still take up to 4 s, or such a payment could never be sent. `a_timeout_of_a_second_…` was an expected failure.
