# 248. Behind a balancer of three, `watch` gave nothing

**How it showed.** In 672 requests, each read went to a follower that lacked the list. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** Each try was exactly three requests, so it went round in step with the balancer.

**The fix.** After an upload, both clients try the read up to 32 times.

**The test.** `a_watch_gets_on_behind_a_round_robin_balancer_of_three` fails without it. So does its twin in TypeScript.

**The cost.** Up to 31 more small requests for each upload.
