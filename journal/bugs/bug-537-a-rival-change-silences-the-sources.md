# 537. A forged change at one source silenced the honest ones

**Found** by a model that tested [the one door](../the-one-door.md), and wrote none of it.

**How it showed.** A sleeper had its log, no trusted hash, and two sources. One was honest. The other had the retired key, and had forged a rival change. The sleeper logged a warning, made 38 forged blocks final, and voted there, healthy.
One that had been frozen, and not restarted, did the same.

**Cause.** Retired keys must not be able to stop a validator that has its log, so on a rival it believed no source, and then the first peer. While it ran, one rival of any past change made every later survey fail.

**The fix.** The start and the running validator now share one survey, on a new chain that trusts the changes which the validator has passed. A rival of one of those is only that source's fault.
Between rivals of a later one it cannot choose, so it stops, and starts again only with a trusted hash.

**What it cost.** A source with retired keys can stop a validator that slept through their retirement, as a peer already could. A running validator takes a survey's result only once each source has answered or timed out.

**The tests** are `a_sleeper_whose_sources_…`, `a_running_sleeper_whose_sources_…` and `a_rival_of_a_change_that_a_validator_has_followed_…`.
