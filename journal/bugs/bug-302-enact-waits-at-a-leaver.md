# `enact` waited for ever at a validator that leaves

**Who found it.** A model that tested the operator's tools, and wrote none of them.

**How it showed.** A second proposal waited for the first one's boundary, and asked a validator that left there. It was still waiting 600 blocks later.

**Cause.** The wait had no deadline, and dropped every error. A leaver shows no height beyond the boundary.

**Fix.** It ends, and says to name a validator that stays, once the height has stood for about 20 s near the boundary, or two minutes elsewhere. We first looked for the boundary's own height, which a leaver did not show.

**Test.** `an_enactment_that_waits_at_a_leaver_ends_and_says_to_ask_another`, which failed before.

**Cost.** After a stall that long, `enact` must be run again.
