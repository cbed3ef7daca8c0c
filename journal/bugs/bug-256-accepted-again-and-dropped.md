# 256. A transfer that was sent again got 202, and was thrown away

**Who found it.** Models that tested different parts, and wrote none of the code.

**How it showed.** With no fault, a pending transfer was unpayable for one block. The account was refilled, and the transfer sent again within the same window. It got 202, and expired: 24 of 24.

**The cause.** The outbox called any transfer that it held pending, also one that it had set aside, and never revised that verdict.

**The fix.** One that is set aside is judged again when a copy comes, and when its leader's window ends. It is dropped only if it is unpayable then. Otherwise it goes on, as soon as a new one would find room. The follower's outbox lacks this fault: it drops a transfer in the step in which it judges it, and judges a copy afresh.

**The test.** `a_transfer_that_was_unpayable_for_a_block_is_forwarded_when_it_is_sent_again` fails without it. An older test required that a refilled transfer be dropped, and now requires that it be kept.

**The cost.** One who empties and refills an account at the right moments can have the same transfers forwarded in each window without sending them again. They never take the quarter of the room that is kept for light senders.

**Other ways, and wrong guesses.** [The earlier design](../unpayable.md) gave each admission one trip, to stop just that. Two trips would only have made the loss rarer.
