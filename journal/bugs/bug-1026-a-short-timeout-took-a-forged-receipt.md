# 1026. A short timeout took a forged receipt

**Found** by a model that read the journal, and shown by another. Neither wrote the code.

**How it showed.** With a timeout of 2 s and an honest node that took 1.2 s for each answer, `submit`, `transfer` and TypeScript ended with a forged receipt.

**The cause.** A payment stopped waiting for the survey at three quarters of its timeout, and believed what it had. That was meant to keep a silent node from making a paid transfer undecided. Two tests demanded it.

**The fix.** That rule is gone. A call whose time runs out before [the lease](bug-1023-the-lease.md) is undecided. The survey goes on, so the same client's next call finds it done.

**What it costs.** Beside a dead or silent node, a first `submit` with under 3.6 s is undecided, though it may have paid. A run that short never learns whom to give up, so each such run is.

**In TypeScript.** TypeScript's rule of three quarters is gone. Test: `a short timeout leaves a payment undecided, and takes no forged receipt`.

**The test** in Rust is `a_payment_whose_time_runs_out_before_its_lease_is_undecided`. It takes the place of those two.
