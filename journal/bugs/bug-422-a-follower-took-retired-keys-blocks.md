# 422. A follower that was down across a change took forged blocks

**How it showed.** A model that wrote none of the code ran a retired key at the follower's first source, beside two honest ones that were 150 ms away. The follower served five forged blocks, one with a payment of 5,000,000. Then its ledger refused the next true block, at that start and every later one.

**The cause.** It believed the first proof that came. Its own epoch was still the latest that it knew, so it saw nothing to check.

**The fix.** At its start, and after ten seconds without a proof, it asks all its sources for their epochs, and waits nine slots for the slow. A status that claims a later epoch must prove a block of it. A retired committee's block then needs [a tie](../readers-and-retired-keys.md).

**The test.** The script failed on 0.3.0 and passes now. `a_follower_that_was_down_across_a_retirement_…` has two quick forgers and one slow honest source, and fails without the survey.

**The cost.** A silent source delays the first block by 3.6 s.

**What remains.** A follower that hears only the forgers at its start, and has no trusted hash, still takes their blocks. It then needs an empty data folder.
