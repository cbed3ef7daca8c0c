# 258. A stream said `rejected` of lines that were paid

**Who found it.** A model that tested the path of a transfer, and wrote none of the code.

**How it showed.** A validator forwarded ten lines, was cut off, and came back by a snapshot. It said `rejected`, which means "not taken", of all ten. All were in the chain.

**The cause.** A stream had no word for a line that was taken and whose fate is unknown. A leap, a ban, an unpayable transfer at a validator or follower, a busy archive and a proof that found no room all said `rejected`.

**The fix.** A waiter remembers that it was taken, and the one place that answers turns any later refusal into the new event `undecided`. A leap no longer dismisses anyone: open transfers stay pending, and the rest are settled from the archive, which is asked for up to 30 s.

**The test.** `a_line_that_was_taken_is_never_called_rejected` fails without it. `a_leap_tells_waiting_clients_what_became_of_their_transfers` had required `catching_up`, and now requires the receipt and `expired`.

**The cost.** A reader of the raw stream must know one more event. By reading, the clients of 0.2.0 take it for a fault or for no answer, and send the transfer again.

**Other ways, and wrong guesses.** A new field on `rejected` would be ignored by just the programs that pay twice. To hold an unpayable line until it expires would let anyone keep [seats](../seats.md) for 100 s. To break the stream would let one transfer end a follower's stream for all its clients.

**The fix, tested again.** A model that wrote none of it ran followers of 0.1.0 and 0.2.0 on an upgraded validator. At an `undecided` they dropped their link, and said `busy` to others for about 0.6 s. And `POST /v1/transfers` still gave 422 for a transfer that became unpayable after it was passed on.

Now only a reader that asks for `undecided` gets it. It asks in `Accept`, for a released node refuses a query that it does not know. For other readers we took both ways that we had rejected: an unpayable line waits for its receipt or expiry, in at most 16,384 seats, and in every other case the stream breaks.
A single transfer gets 503 `unavailable`. A 202 would say that it is still being forwarded. A till learns the reason when it sends the transfer again.

`a_stream_has_only_events_that_earlier_releases_know` and `a_single_transfer_that_was_taken_is_never_refused` were expected failures. The cost: such a reader hears of an unpayable line up to a replay window later.
A third model found that a waiting line was never offered again, and so expired though its funds had come. It now is, every eight blocks.
