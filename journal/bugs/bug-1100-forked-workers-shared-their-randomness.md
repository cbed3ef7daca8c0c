# Forked workers shared their randomness, and four orders were paid once

**Who found it.** A model that tested the clients of 0.4.0, and wrote none of them.

**How it showed.** A Python server built one payment, and forked. Four workers each signed an equal order, and each got a verified receipt with one id. Their four requests were one URI.

**Cause.** References, marks and nonces came from the thread's generator, which is seeded once and is copied by a fork.

**Fix.** They come from the system at each draw, and so do the guardian's references and the challenge of a barrier. The weights of a batch of signatures still come from the thread, for they need only be secret.

**Cost.** Some system calls for each signature. With the nonce of [bug 1036](bug-1036-two-orders-were-one.md), Python signs 20,000 orders with references in 0.80 s, against 0.60, on a busy machine.

**Test.** Python's `test_forked_children_draw_references_of_their_own`.
