# 240. A cursor that was a link was replaced

**How it showed.** Each release's folder had a link to a shared cursor. A deposit between two releases was never given. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The new cursor was renamed onto the link, so the shared file was never written.

**The fix.** `through_links` finds the file that a path leads to, even before it exists. The cursor, its lock and every file that the program replaces go by it.

**What else was tried or weighed.** To refuse a dangling link would refuse the first deployment. A link into a folder that is missing is still an error.

**The test.** `a_cursor_that_is_a_link_is_saved_where_it_leads` fails without it.

**The cost.** None.
