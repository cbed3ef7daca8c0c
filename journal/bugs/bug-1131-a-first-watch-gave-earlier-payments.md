# A first `watch` delivered payments from before its start

**Who found it.** A model that tried to break the fix of [1037](bug-1037-first-watch-skipped-payments.md), and wrote none of the code.

**How it showed.** A till started `watch`, and was told of the last customer's payment. Beside a silent follower it was told of payments that were 5 s old.

**Cause.** It went back by twice the time that it had waited, and always by a block.

**Fix.** That is now the lower end of a binary search. A block is left out only on two grounds at once:

| ground | what it guards against |
|---|---|
| Its date is before the start, and is not in doubt. A leader reads its clock as it closes a block | leaders that run ahead of their slots |
| At a block a slot, the chain had come to it within half a slot of the start | a fast clock here, or a false date |

Dates alone would skip as many seconds of deposits as this machine's clock is fast. To begin after a prompt first answer, with no look at its date, could skip a payment that was sent just after the start.

**Cost.** A few proofs at a first start. After a wait of over half a slot, it may still give the last block before its start. It begins earlier yet if this clock is slow, a proof is not to be had, the follower trails, or the chain has made fewer blocks than slots while it waited. If this clock is fast, "the start" may be half a slot late, and later by as much as leaders ran ahead of their slots during the wait.

**Test.** `a_first_watch_that_has_to_wait_delivers_nothing_from_before_its_start`, and two in `watch/start.rs`.
