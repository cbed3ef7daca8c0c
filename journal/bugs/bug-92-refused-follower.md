# 92. A follower that was refused cost a validator its anchor

**Found** on `c5ddc3a` by an independent tester of operations.

**How it showed.** A validator was killed, and `tidewater follow` was run on its folder by mistake. That was refused. The validator then had no [anchor](../../docs/design/restarts.md#the-anchor), and in a stall waited for `confirm`.

**Cause.** The follower opened the store to see whose it was. That synced the log's tail and moved `synced` past the anchor, so the log seemed to have gone on elsewhere.

**The fix.** It reads the folder's label first, which names the validator.

**Test.** The program's `nor_does_it_after_a_follower_was_refused_on_the_folder`, which failed before.

**What it cost.** A follower no longer takes a validator's folder whose log has no fence, unless a follower made it and no validator has signed on it.

**Attacked.** An independent tester of the fixes gave a follower's folder to `init`, which was refused, and to a `run` that never joined. Each wrote the validator's number into the label, so the follower was locked out.
Now a folder that is nobody's becomes a validator's only if its log has a fence, or when that validator first signs on it. And an `init` that finds a log withdraws no anchor and writes no note. The store's `but_a_followers_does_so_only_…` failed before.
