# 336. A message that was too large for the webhook was posted for ever

**How it showed.** A server with a limit on bodies answered 413, and no later payment arrived. It was found by a model that read the code against outside programs' rules, and wrote none of it.

**The cause.** Each of a message's 25 receipts repeats its block's proof, which has no bound, and a refused message was always posted again as it was.

**The fix.** After a 413, `watch` halves the message until it is taken, and keeps that size for the rest of the block. One payment that is too large is still posted again, for the cursor must not pass it.

**The test.** `a_message_that_is_too_large_for_the_webhook_comes_in_parts` fails without it.

**The cost.** Up to four refused posts for each block at such a server. `--batch` spares them.
