# 1028. A transfer was signed by a forged currency or height

**Found** by a model that reviewed the design, and wrote none of it. It had no script.

**How it showed.** In a test against mock nodes with real proofs, two quick nodes with retired keys proved a change that set USD with nine decimals. The honest one took 1.6 s. 0.4.0 prepared the payment with that currency, by which `transfer --amount "12 USD"` scales. Such a transfer is valid on the true chain. It also chose an expiry by the forgers' height, and `proven_balance_since` with a grace gave their snapshot.

**The cause.** Signing began the survey, and did not wait for it: only the receipt would.

**The fix.** The height to sign by, the fee, a request's check and every snapshot wait for [the lease](bug-1023-the-lease.md). The forged change then meets the true one, and nothing is signed. Heights are asked for beside the lease, and again if it has taken long or has shown them to be of retired keys. No epoch is saved without one.

**What it costs.** A first payment's wait for a silent node comes before it is sent, which added 0.35 s.

**In TypeScript,** heights are asked for beside the lease, and again if it has changed the known epochs. `payRequest` had signed by a floor that one node had raised, with no survey at all, and an empty page of a statement had moved its position likewise. `chain.currency` leaves out unconfirmed epochs. Tests: `nothing is signed by the height of quick forgers`, `no request is paid by a height that only a forger has proven`, `a forger's empty page …`, `a currency that a change has set …`. Each failed on 0.4.0.

**The tests** in Rust are `nothing_is_signed_by_a_forged_currency`, `nothing_is_signed_by_the_height_of_retired_keys`, `a_grace_for_a_snapshot_does_not_spare_the_lease` and `no_epoch_is_saved_without_a_lease`.
