# 280. Half of a follower's sources could vouch for an old chain

**How it showed.** With two sources, of which one lied and the other was cut off, a follower passed a barrier at height 3 while the chain was at 13. With an empty disk it also began to serve there. It was found by a model that tested the read barrier, and wrote none of it.

**The cause.** It needed half of its sources, rounded up. We had chosen that so that two sources would be no less available than one, and had added a wait of three slots for one more.

**The fix.** Barriers, health and the start of serving all need more than half, and the wait is gone. The clients already count so. Their one rule of exactly half only shortens the wait for a later snapshot, once one of the needed height is proven.

**What else was tried or weighed.** With exactly half, it could have waited for a block that is dated after the request. That keeps one source of two enough, but a slow clock would bring the old answers back. A signed barrier would need no majority, but it is a new message between validators. Neither was built.

**The test.** `half_of_the_sources_cannot_lower_a_barrier_while_the_rest_are_cut_off`, `…_or_once_it_refuses` and `an_empty_disk_does_not_serve_on_the_word_of_half_of_its_sources` failed before. Three older tests that served on one source of two have got a third, and a fourth waits only for the blocks.

**The cost.** A follower with an even number of sources needs one more: both of two, and three of four. It still fetches blocks from one. Two followers that each name one validator and the other never serve.

**Tested again.** A model that wrote none of it saw `tidewater status` blame the chain at a follower that had lost its majority. It now gives the count.
