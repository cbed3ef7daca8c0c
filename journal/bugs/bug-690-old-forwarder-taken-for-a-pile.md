# 690. One forwarder of 0.3.0 in 256 was taken for a pile

**Found** by the builder of [piles](../hot-senders.md), and mended by a model that tested them, and wrote none of them. It was never released.

**The cause.** The top 256th of a forward's numbers marks a pile, and 0.3.0 begins its numbers anywhere. All of such a validator's clients then shared a queue with floods, for some 16 million datagrams.

**The fix.** The node tells the machine whose links are older than version 6, and a leader sees no mark in their numbers.

| option | verdict |
|---|---|
| A smaller range | It makes the mistake rarer, and numbers come round while a leader still repeats its answers |
| Marks only under protocol 3 | A chain that has upgraded its programs, and not yet its protocol, would have no piles |
| **By the link's version** | Chosen |

**What is left.** A leader of 0.3.0 keeps one list of 64 runs for both kinds, and forgets the lowest numbers first. After 64 gaps among one forwarder's piles in one window, it would no longer answer that forwarder's other datagrams. That follows from the code, and was not run.

**The test** is `no_number_of_an_older_forwarder_marks_a_pile`.
