# A follower's failed survey held no block back

**Who found it.** A model that reviewed the design of 0.4.0 by reading, and wrote none of it. A model that tested the clients showed the same end on the real programs, with a bad node behind a balancer, or a pause. The client's lease had ended those three cases.

**How it showed.** In a test written from that review. A source with retired keys gave one status and then only blocks, while the honest source was down. The follower never reached the true chain once that was back.

**Cause.** `refresh_epochs` returned nothing, so a proof was believed however the survey had ended. Any source's unchecked proof put the next survey off by ten seconds, so a forger that kept talking was never asked about again. With one source there was no survey.

**Fix.** `Sources::await_lease` comes after each answer and before it is believed, and its failure is the answer's. Only a proof that has checked out puts off the survey after ten seconds, and none puts off the lease's renewal. The exception for one source is gone, for that URL may be a balancer.

**Cost.** A lock and a reading of the clock for each proof. A follower whose only source is unhealthy takes its first block 3.6 s later. While a source is dead, and a lease lasts under 7.2 s, as with a tiny replay window or just before a retirement's boundary, blocks can wait 2.4 s for the next. Those are the timers' lengths, and were not measured.

**Test.** `a_follower_takes_no_block_while_no_source_answers_its_survey`.
