# 289. Calls outlasted their timeouts, and ignored an abort

**How it showed.** With a paused node, four TypeScript calls took twice `timeoutMs`, and `transfer --timeout 2` took 9.6 s. An abort did not end a call whose signer or source was idle. A model that tested the clients, and wrote none of them, found it.

**The cause.** Each step had its own timeout, and the caller's own promises were awaited bare.

**The fix.** `Validators.inTime` gives all steps one deadline, and `unlessAborted` races the caller's promises. `transfer` gives up on the height at `--timeout`, or at 4 s if that is longer.

**The test.** "a call of several steps has one timeout" and "an abort ends a call whose signer or source is idle" failed before. The program's part has no test.

**The cost.** None.

**What remains.** The balance that `transfer --all` reads is not under `--timeout`.
