# A first `watch` skipped what was paid while its follower was slow

**Who found it.** A model that used 0.4.0 as an exchange, a shop and an issuer would, and wrote none of it. A model that read the design added the other ways.

**How it showed.** The follower was paused for five seconds as `watch` first started. A deposit of that time was never delivered.

**Cause.** It began at the height of the first answer, whenever that came. A boundary in that wait lifted the height further. If the first question failed, or the run was killed, the next began later still.

**Fix.** It notes the time at its start, asks until it has a proven height, and goes back by the blocks that twice the time since can hold. With a cursor, that time is on the disk before any node is asked. It is in a file of its own, for scripts read the cursor's `next`. A saved cursor that is ahead of a current height is refused, as `--from` is.

**Cost.** It gave payments from before its start, and [now seldom does](bug-1131-a-first-watch-gave-earlier-payments.md). To err early is the lesser fault, so it still does where dates are in doubt. With no node in reach it waits, where it ended with status 1.

**Test.** `a_first_watch_delivers_what_is_paid_before_any_follower_answers_though_it_is_killed_meanwhile` and `a_cursor_that_is_ahead_of_the_chain_is_refused`.
