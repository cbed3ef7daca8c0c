# 740. A leader with a backlog did nothing else until its block was full

**Found** by a model that looked for the ceiling of four validators, and wrote none of the leader.

**The fault.** A leader tried up to 2,048 transfers in one go, so that a run of them would end. But it did so after every event, and a turn of the core thread has hundreds.
With a backlog and a high block limit, each piece, vote and result therefore waited for about 5 ms of building. That struck hardest at a change of leader, when the last one's backlog arrives beside its last block.

Offered 400,000 a second, one coming leader executed its parent 177 ms after the close and another 486 ms after, where the two bystanders took under 30. The second closed a block of 66,000 three tenths of a second late, and gave way. So did the next two. 0.3.0 has the same code.

**The fix.** The 2,048 are for each tick, which is then due at once. So building takes turns with the inbox, as final blocks already did.

**What is left.** The forecast runs a tick that is due before any other event, where the node lets a turn of its inbox come between. It therefore shows the old behaviour still.

**The test** is `a_backlog_is_tried_a_part_at_each_tick_and_holds_up_no_other_event`. It needs the new call for a tick, and so was not run on the old code.
