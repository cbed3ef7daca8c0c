# 95. The checker took a break in a stream for a slow slot

This was a bug of the lab's checker, and not of the validator. It was reported to us, with no record.

**How it showed.** As a false alarm on the two seconds, after a watched validator's stream of events had closed and opened again. A doctored record shows it.
We could not bring it about on real processes: four runs with liars, and about 400 restarts, had no alarm under the old checker.

**The cause.** The stream has no memory. All that became final while it was closed counted as having come with the next final block, though the record showed that the validator had it sooner.

**The fix.** The validator's status counts too, during the break and once after it. The lab asks for it as the stream opens. A break with no status to show progress is still a miss, and so is a stream that is open and late.

A reviewer found that this first excused two real misses. A slot began only when a status showed the one before, so one of 3.4 s passed between two reads. And a status with a false slot hid all later slots.
Now a slot begins when the status says that its last block came, and a status counts only if the audited chain has that slot at its height.

**The tests.** In [`excuses.rs`](../../testing/checker/tests/doctored/excuses.rs), `what_a_break_in_the_stream_hid_…` and `so_it_does_from_the_first_status_…` failed before. They and `but_no_status_excuses_…` require the real misses to be caught. So do `a_slot_in_a_break_begins_…` and `a_status_that_names_a_false_slot_…`, which failed on the first fix.

**The cost.** One request for each opening of a stream. No status shows a skip certificate, so one that a break hid still counts as late as the next final block.
