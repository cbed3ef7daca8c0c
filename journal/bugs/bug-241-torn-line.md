# 241. A payment was joined to a torn line

**How it showed.** After a full disk, under a service manager, one of ten deposits was only on a line that was no JSON. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The program could not open its own output file, and took that for a whole last line.

**The fix.** It begins a new line unless it has seen the file end with one.

**The test.** `a_payment_is_not_joined_to_a_torn_line_that_cannot_be_read` fails without it.

**The cost.** Such a service writes an empty line at each start.
