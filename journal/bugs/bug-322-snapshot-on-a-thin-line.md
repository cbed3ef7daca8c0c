# 322. `follow --from-snapshot` never started on a thin line

**How it showed.** With seven sources and 3 Mbit/s, a snapshot of 4.5 MB had not come after 83 MB. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** 28 requests were open at once, even for one bundle, and each had 10 s in all.

**The fix.** A bundle times out only on silence, as in [321](bug-321-burst-on-a-thin-line.md), and an attempt goes on while bytes come. Requests beyond the number of bundles begin one a second.

**The test.** `a_snapshot_is_awaited_for_as_long_as_its_bytes_come` fails without it.

**The cost.** A small snapshot starts a second later for each bad source that is named before a good one. A trickling liar can keep an attempt going to its limit, three intervals and the loan. Copies still take some of the line: that snapshot now takes 39 s from seven sources, and 15 s from one.
