# 268. `/v1/events` went on past a gap

**Who found it.** Models that tested different parts, and wrote none of the code.

**How it showed.** At a validator that came back by a snapshot, height 9 was followed by height 49.

**The cause.** The stream ended only if its reader lagged, and a leap told it nothing.

**The fix.** A leap replaces the channel. Its readers get what it holds, and then the end.

**The test.** `a_stream_of_events_ends_at_a_leap` fails without it.

**The cost.** A lock for each event.
