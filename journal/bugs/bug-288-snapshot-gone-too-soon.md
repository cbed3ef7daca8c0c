# 288. `follow --from-snapshot` never started with a short replay window

**Who found it.** Models that tested different parts, and wrote none of the code.

**How it showed.** It began again for ever, if one source was silent, or if the ledger had five million accounts.

**The cause.** A validator kept a snapshot for one replay window, which can be 2 s. The follower took an offer from before its 9.6 s wait for the silent source, and a large download took 7 s.

**The fix.** Sources that have answered are asked again in each slot of that wait. The API holds on to a snapshot for two minutes from its first request, and the follower goes on for as long, while bundles keep coming.

**The test.** `an_offer_does_not_go_stale_while_a_silent_source_has_its_chance` and `a_snapshot_that_is_being_fetched_outlasts_its_time_on_the_shelf_but_not_for_ever` fail without it.

**The cost.** Up to two more snapshots in a validator's memory. Strangers can take both loans, and a follower then fares as before.

**Again, beside another client.** A model that tested the fix, and wrote none of it, took both loans by asking for one bundle a second, and no follower started in 160 s. Now the loans go to the snapshots of which the most different bundles were sent in the last 20 s. `a_download_gets_and_keeps_a_loan_beside_clients_that_read_no_further` fails without that. One loan for each address would not help a follower that shares its address, and to end idle loans would hand them back to the same client.

**A third download** that was slower than two others had no loan. But the limit is there for memory, so it now counts only what costs any. A snapshot that the validator still keeps is lent freely, and small ones are up to about 70 MB together.
With the default replay window, two loans beyond the validator's own are all that fit into two minutes, so none is ousted. `three_snapshots_can_be_fetched_at_once` was the expected failure.
With a short window and a large ledger the slowest still loses, for memory must have a bound. There four snapshots can now be on loan, if no request comes to oust two, until their time is up.
