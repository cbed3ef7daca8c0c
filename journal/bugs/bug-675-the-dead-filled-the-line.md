# 675. Requests to dead peers starved a block that a live one had

**Fixed. Found** while [the shards](../fixed-shards.md) were built, when a test passed or failed by microseconds.

**How it shows.** Most peers are dead, and one has the blocks whole. Beside another client's questions, a block is `unavailable` where it should be `busy`, and then come.

**Cause.** Each question went on asking the dead for whole cells. What is awaited counts against a window of 4 MB, so the request to the live peer could find no room for four seconds.

**Fix.** A peer that has left its last request wholly unanswered is asked for one chunk. If that comes, it is asked in full again, so a return costs one more round trip.

`requests_to_dead_peers_starve_no_block_that_comes_whole` repeats the lucky test from eight other starting times, and failed before the fix.
