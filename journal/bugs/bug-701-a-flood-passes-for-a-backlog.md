# 701. One peer's flood passed for a slow machine

**Found** by a model that tested the routing around slow validators, and wrote none of it.

**How it showed.** Among eight real validators at 1,500 a second, two with 4% of the stake told the lie `empty-forwards`. Honest leaders cut four windows short in 30 s, and the p99 was 4,627 ms. Before leaders could give way it was 2,252. Both are single runs on a shared machine.

**The cause.** The inbox counted as unread while anybody's messages were left. But peers take turns, so a flooder delays only itself. The same measure makes a withheld block count as late, against D572.

**The fix.** The wait ends once those who are left hold under a fifth of the stake, and less than those whose lines have been emptied meanwhile. A fifth alone would not do, for a few validators may have all the clients.
The same run then cut no window short, and its p99 was 2,197 ms. Why that is so high beside such a flood was not traced.

**What is left.** Liars with more stake than all who forward to a leader can still make it seem behind. The forecast's inbox has no turns, and keeps the old measure.

**The test** is `a_flood_by_under_a_fifth_does_not_pass_for_a_backlog_…`.
