# 331. A late newcomer's `init` printed another hash than `enact`

**How it showed.** A second proposal was enacted before the `init`, so the check against a forged chain failed on a true one. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** It printed the latest epoch.

**The fix.** It prints the first epoch that has the key, and the latest beside it.

**The test.** `a_late_init_prints_the_hash_of_its_own_admission` fails without it.

**The cost.** With `--json`, `epoch` and `hash` are the admission's, and `latest` has the others.
