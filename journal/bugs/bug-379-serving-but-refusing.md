# 379. A follower said `serving`, and refused every transfer

**Found** by a model that checked a record of clients' requests against the promises, and wrote none of the code. It lasted from 25 blocks below the tip until the follower had a block that it had passed on.

**Cause.** The API refuses while the node trails such a block. The status came from the backend, which does not know of that.

**The fix.** `/v1/status` and `/health` ask the API too, at a validator as well.

**Test.** `it_does_not_say_that_it_serves_while_it_trails_a_block_that_it_has_passed_on`.
