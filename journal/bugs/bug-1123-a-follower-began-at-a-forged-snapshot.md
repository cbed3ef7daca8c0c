# A follower began at a forged snapshot

**Who found it.** A model that reviewed the design of 0.4.0 by reading, and wrote none of it.

**How it showed.** In a test written from that review. A node with retired keys and two honest ones were the sources of `follow --from-snapshot`. The honest ones refused their first four requests, with 429 or 502. The follower stored the forger's ledger, at height 83, while the chain was at 60.

**Cause.** `latest` in `bootstrap.rs` asked each source once, and again only those that had answered. It was a copy of the wait for every node that the client's lease did not reach.

**Fix.** No offer counts unless the client's lease holds after all have come. The first survey runs beside the asking, and the offers are kept fresh during it.

**Cost.** Beside a dead or unhealthy source, the download begins up to 3.6 s later. A silent one cost 9.6 s already. Those are the timers' lengths, and were not measured.

**Test.** `a_follower_takes_no_snapshot_of_retired_keys_though_the_honest_sources_fail_at_first`.
