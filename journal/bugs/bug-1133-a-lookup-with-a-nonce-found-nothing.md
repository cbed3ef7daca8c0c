# A lookup by a payment's `expires` missed a paid transfer

**Who found it.** A model that tried to break the fix of [1036](bug-1036-two-orders-were-one.md), and wrote none of the code.

**How it showed.** Rust's `client.receipt(&id, Some(transfer.payment.expires))` gave `None` for a paid transfer with a reference, and the route said `unknown`.

**Cause.** That field holds any nonce too, and the node searched the blocks below a height of over 2^63. In 0.4.0 that befell only outside signers.

**Fix.** `last_height_in` takes either form. The routes of a lookup and of excerpts use it, and so does the client, for nodes of earlier releases. It costs nothing.

**Test.** `a_lookup_takes_an_expiry_that_holds_a_nonce`.
