# 340. Four alerts fired at every newcomer

**How it showed.** `NotVoting`, `NotServing`, `NotWhole` and `Unhealthy` fired after five of its seven minutes, and one's remedy began with stopping it. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** They excepted leavers, and no metric told of a key that has yet to join.

**The fix.** They also except `tidewater_joining`. A newcomer that fails to follow the chain still raises `NotFinalizing`.

**The test.** The rules' test of a newcomer fails without it.

**The cost.** Those four come five minutes after the boundary at the earliest.
