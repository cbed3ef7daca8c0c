# 254. A browser's `EventSource` closed for good

**Who found it.** A model that tested the product against outside programs, and wrote none of the code.

**How it showed.** Its connection broke while a follower woke from a pause. It got 503, and never asked again.

**The cause.** An `EventSource` asks again after a stream has ended, but never after a refusal.

**The fix.** For a request for a watchlist's events, a refusal that will pass becomes an empty stream with status 200. A proxy's own refusal still closes it, and the guide says so.

**The test.** `an_event_source_is_refused_only_for_a_reason_that_will_not_pass` fails without it.

**The cost.** Such a client sees the reason only as a comment.

**The blank line.** A model that tested the fix, and wrote none of it, recalled that by the standard, a blank line on a new stream clears the reader's last id. The answer now has none, which `a_passing_refusal_has_no_blank_line_that_would_clear_the_readers_place` holds. No browser was tried.

**The proxy.** The shipped proxy now turns its own 429, 502, 503 and 504 into a 200 for such a request. The body stays, and has no line that is an event. `test_an_event_source_outlasts_a_restart_of_the_node` fails without that.
