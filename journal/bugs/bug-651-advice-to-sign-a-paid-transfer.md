# 651. Whoever sent a receipt's transfer again was told to sign it

**Found** by a model that tested half signatures, and wrote none of them.

**How it showed.** Until protocol 3 the transfer in a receipt could be submitted again, and our own tests do so. Now that works only if its block has kept the whole signature, which a quiet chain always does.
A half was refused with "sign the payment with the sender's key". A new signature bears a new mark, so it is a `Duplicate` or, with a later `expires`, a second payment.

**The fix.** The node and all four clients add that a transfer from a receipt or a block is paid already, and may have only half of its signature. They say so of every bad signature, since half of all garbage looks like a half by its last byte.

**The test.** `half_a_signature_is_enough_to_tell_a_transfer_from_an_equal_payment` reads the refusal.
