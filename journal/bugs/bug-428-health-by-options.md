# 428. `OPTIONS /health` passed on an unhealthy node

**Found** by a model that read what the code relies on, and wrote none of it.

**How it showed.** HAProxy's `option httpchk /health` sends OPTIONS. It kept a validator that was cut off, and half of all balances failed.

**The cause.** The layer for CORS answers every OPTIONS with 200, before any route sees it.

**The fix.** A layer outside that one gives OPTIONS on `/health` the judgement's status. We do not tell a preflight from a check by its headers, for a balancer may send any. A page's plain GET needs no preflight, so it still reads the 503.

**Test.** `health_passes_by_no_method_on_an_unhealthy_validator_or_follower`.
