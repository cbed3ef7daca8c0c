# 250. One `statements` from a later height stopped the others

**How it showed.** With over 32 streams, one that began 200 blocks ahead stopped the rest until the chain came there. A model that tested as an exchange would, and wrote none of the code, found it.

**The cause.** The crowd's one loop waited for that stream's page.

**The fix.** A request for an earlier place ends the wait.

**The test.** "one of a crowd that waits for a later block holds up no other" failed before.

**The cost.** A request is given up whenever that happens.
