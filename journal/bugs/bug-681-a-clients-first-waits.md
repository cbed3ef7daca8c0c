# 681. A client keeps the waits that it began with

**Open.** The builder of the slot's time named it, and a model that wrote none of that tried it.

**The cause.** A client works out its waits once, from the epochs that it knows then. That is not only so for a long-lived one: the program begins with the genesis, unless it has an epochs file.
Waits follow the beat, so they are right for any slot up to 400 ms. After a change from 400 ms to 1,600 a client still turns to a second node after 1.2 s, which is less than a slot, so nodes get most transfers twice or more.

**What it does not do.** A slot is at most four times the genesis's, so a request still has six slots, and a submission outlasts its transfer. [On real processes](../slot-time-attacked.md) every client got right answers at 1,600 ms.

**The fix** is to work the waits out at each call, unless the caller has set them. Rust reads them in 75 places, and there was no time to change and test those. Until then, give such a client a newer epochs file, or its own waits.

**The test.** `a_clients_patience_grows_with_the_slot` expects the failure.
