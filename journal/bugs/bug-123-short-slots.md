# 123. With short slots, followers in a line were not healthy

**Found** on `b212ff96` by an independent tester of the follower. It came with a fix of [bug 97](bug-97-old-balance-at-a-heal.md).

**How it showed.** With `--slot-ms 50` and no fault, `/health` failed in a fifth or more of the polls at the third and the fourth follower in a line. With 400 ms, ten were fine.

**Cause.** The word that the chain moves is good for 25 slots, but each follower renewed it every 500 ms, whatever the slot.

**The fix.** It is renewed every slot and a quarter, if that is sooner.

**The test.** `a_word_outlasts_ten_followers_however_short_the_slots` failed before. It checks only the arithmetic. In the tester's run no poll fails now, down to the fourth follower.

**What it cost.** Nothing with slots of 400 ms or more. With 50 ms, a follower asks each source for its status 16 times a second.

**Attacked.** For another tester no poll failed, down to the fourth follower, with slots of 50 ms.
