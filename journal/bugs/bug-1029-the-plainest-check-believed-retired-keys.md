# 1029. The plainest offline check believed retired keys

**Found** by a model that read the journal, and by one that tested the clients. Neither wrote the code.

**How it showed.** A Rust program synced its epochs while a replacement was announced. 457 blocks after the boundary, `receipt.verify(&chain)` passed a thief's receipt. Only `AsOf::now` refused it.

**The cause.** A `Chain` judged who had retired by the epoch that it knew to have begun. That suits a node, which sees each boundary pass. A reader may never be told.

**The fix.** A `Chain`, and a `CachingVerifier` with no client, count every known change as begun. Only a chain that executes blocks goes by what it has seen. Python's checks use that default, and `Epochs::go_offline` is gone. A test's chain that makes changes stands for a node's.

**What it costs.** Between an announcement and its boundary, only a client passes the old committee's receipts.

**In TypeScript.** The exported `verifyCertificate` was also the inner check, which must pass retired keys. They are two functions now. Test: `offline, neither a true nor a forged receipt of retired keys is valid`.

**The test** in Rust is `offline_no_date_or_clock_lets_a_committee_pass_that_a_known_change_retires`.
