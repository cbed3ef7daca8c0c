# 692. After a stall, a shop was `busy` for another's flood

**Found** by a model that tested [piles](../hot-senders.md), and wrote none of them. It was never released.

**How it showed.** Four validators had blocks of 500, a flood of 3,000 a second, and a shop with 30. Two were paused for 4 s. The shop was then told `busy` 20 times.

**The cause.** Once piles queue, a sender's share may fall from 256 to what an ordinary wait leaves pending. But the stall had left the shop 120, so it counted as a pile, and the flood had all the room for those.

**The fix.** The share stays at 256 or more for the twelve blocks after a stall or a restart.

**What is left.** A sender that really has more pending than its share waits and is refused with the flood, as the design says.

**The test** is `what_a_stall_has_left_a_modest_sender_is_no_pile_beside_a_flood`.
