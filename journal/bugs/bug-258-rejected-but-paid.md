# 258. A stream said `rejected` of lines that were paid

**Who found it.** A model that tested the path of a transfer, and wrote none of the code.

**How it showed.** A validator forwarded ten lines, was cut off, and came back by a snapshot. It said `rejected`, which means "not taken", of all ten. All were in the chain.

**The cause.** A stream had no word for a line that was taken and whose fate is unknown. A leap, a ban, an unpayable transfer at a validator or follower, a busy archive and a proof that found no room all said `rejected`.

**The fix.** A waiter remembers that it was taken, and the one place that answers turns any later refusal into the new event `undecided`. A leap no longer dismisses anyone: open transfers stay pending, and the rest are settled from the archive, which is asked for up to 30 s.

**The test.** `a_line_that_was_taken_is_never_called_rejected` fails without it. `a_leap_tells_waiting_clients_what_became_of_their_transfers` had required `catching_up`, and now requires the receipt and `expired`.

**The cost.** A reader of the raw stream must know one more event. By reading, the clients of 0.2.0 take it for a fault or for no answer, and send the transfer again.

**Other ways, and wrong guesses.** A new field on `rejected` would be ignored by just the programs that pay twice. To hold an unpayable line until it expires would let anyone keep [seats](../seats.md) for 100 s. To break the stream would let one transfer end a follower's stream for all its clients.

**What stays open.** A model that tested the fix, and wrote none of it, ran followers of 0.1.0 and 0.2.0 on an upgraded validator. At an `undecided` they drop their link, and say `busy` to others for about 0.6 s. Nothing was lost. The event could go only to readers that ask for it, but the rest would then need one of the ways above, or no answer at all. `a_stream_has_only_events_that_earlier_releases_know` is expected to fail. So is `a_single_transfer_that_was_taken_is_never_refused`: `POST /v1/transfers` gives 422 for a transfer that became unpayable after it was passed on, and only the `detail` says that it may be paid. Our clients take no refusal for an outcome, and a till needs the code to tell its customer, so a 202 would not do.
