# 810. A payout took a nonce for a height, and stopped searching

**Found** by a model that [tested nonces](../guardian-attacked.md), and wrote none of them.

**The fault.** Under `--restored yes`, `pay` counts a line that was paid in another way. Its journal keeps that transfer's `expires` as it was signed, for the results need its id.
An outside signer's transfer has a nonce there. The journal infers how far the chain has been searched from its latest `expires`, and so claimed to have searched to a height above 2^63.
A later run then looked in no block for the lines that a copy of the journal had paid, and offered to pay them again. No release had this.

**The fix.** The journal reads the last height out of that field. The stored form is the same.

**The test** is `a_counted_payment_with_a_nonce_spares_no_later_search`.
