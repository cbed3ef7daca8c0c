# A validator asked each source once

**Who found it.** A model that reviewed the design of 0.4.0 by reading, and wrote none of it.

**How it showed.** In a test written from that review. The only source refused two statuses, with 429 or 502. The validator went on without knowing that a later epoch had begun, so retired keys among its peers could have misled it.

**Cause.** `begun_at` began with one bare request for the status, and gave the source up if that failed.

**Fix.** `begun_at` is gone. The validator runs the client's survey over all its sources. `Epochs::settled_on` rules out rivals of the changes that it has, without taking the last for begun, so that the survey proves the boundary too. After an absence too short for any change to take effect, a start still asks once, with a slot for the answer.

**What stays.** If no source answers, the validator goes on. After a restart of all, its sources are down too, so it cannot refuse.

**Cost.** A start after a long absence, or with an empty folder, waits 3.6 s if any source is dead or unhealthy while another answers, and 9.6 s if all are silent, where it was 3.6 s. So does [the end of a long stall](bug-1121-a-source-delays-the-end-of-a-stall.md).

**Test.** `a_source_that_is_busy_or_down_for_a_moment_still_tells_which_epoch_has_begun`.
