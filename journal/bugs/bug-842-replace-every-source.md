# 842. After a succession, a follower's status said to replace every source

A follower without the hash rightly refuses a succession, and logs why. But its status said of each honest source that it "has sent 19 false answers; replace it". A model that tested the succession, and wrote none of it, saw that.

**The fix.** If all sources are refused, the status points to the log and to `--trusted-hash`. They still count as false answers, for anyone can forge a succession.
