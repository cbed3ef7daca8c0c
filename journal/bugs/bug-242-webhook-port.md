# 242. A webhook's bad port became port 80

**How it showed.** With `:90000`, another server got the payments, and the cursor passed them. It was found by a model that tested what the program assumes of its libraries, and wrote none of it.

**The cause.** The `http` crate parses such a URL and gives no port, so the scheme's default is used. Nodes' URLs had a check for that, and the webhook had not.

**The fix.** Both share the one check.

**The test.** `a_port_that_is_no_port_is_refused` fails without it.

**The cost.** None.
