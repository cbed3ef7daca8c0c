# 289. Calls outlasted their timeouts, and ignored an abort

**How it showed.** With a paused node, four TypeScript calls took twice `timeoutMs`, and `transfer --timeout 2` took 9.6 s. An abort did not end a call whose signer or source was idle. A model that tested the clients, and wrote none of them, found it.

**The cause.** Each step had its own timeout, and the caller's own promises were awaited bare.

**The fix.** `Validators.inTime` gives all steps one deadline, and `unlessAborted` races the caller's promises. `transfer` gives up on the height at `--timeout`, or at 4 s if that is longer.

**The test.** "a call of several steps has one timeout" and "an abort ends a call whose signer or source is idle" failed before. The program's part has no test.

**The cost.** None.

**Later.** The balance that `transfer --all` reads now shares the height's deadline. `the_timeout_bounds_the_balance_…` failed before. [Bug 264](bug-264-retired-keys-forge.md#the-fix-tested-again) tells of a wait that made short timeouts fail.

**What remains.** A timeout under 4 s does not bound signing, so `a_timeout_of_a_second_…` is expected to fail. We tried giving up at the timeout if no height was proven by then. A model that tested it, and wrote none of it, showed that `--timeout 1` then sent nothing through a healthy node 600 ms away, where 0.2.0 pays. A far node looks like a silent one, so we undid it.
