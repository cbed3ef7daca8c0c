# 527. `enact` called upgraded validators old, and pointed to `--force`

**Found by** a model that tested protocol 3 and the root of history, and wrote none of it.

**How it showed.** With four of five validators upgraded, and the fifth among `--api`, `enact` listed all five as "link 5".

**The cause.** It takes the oldest version that any node reports for a member, and an old node's links are all old.

**The fix.** The refusal names that node, and says to leave it out. To ignore its table would have let one lying node beside it vouch for everybody.

**The test.** `protocol_3_is_not_enacted_while_a_quarter_links_as_release_0_3_does` asks for those words, and failed before.
