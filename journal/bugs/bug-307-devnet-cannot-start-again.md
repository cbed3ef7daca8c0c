# 307. A devnet could not always start again

**Who found it.** A model that tested the operator's tools, and wrote none of them.

**How it showed.** The same command failed for good after (a) a kill in its first 100 ms, (b) Bob lost his account under a full cap, or (c) most validators were removed.

**The cause.** (a) It met its own keys. (b) The first transfer let only two kinds of refusal pass. (c) It waited for its follower, most of whose sources had left.

**The fix.** (a) A marker says that a chain is being made, and the next start then clears what was made. With no marker, files of those names are refused and kept. To make the folder elsewhere and rename it would not do, for `--dir .` is allowed. (b) Any refusal for the balances' sake passes. (c) Once a validator has left, the follower need only answer.

**The test.** `a_devnet_starts_after_its_first_start_was_cut_short`, `a_devnet_carries_on_though_bob_…` and `a_devnet_carries_on_after_most_…` fail without it.

**The cost.** None.

**Later.** In (c) the follower still did not serve. A start now gives it only the validators that remain, by the epochs in their folders, and the third test fails without that. A follower's sources are fixed while it runs, so a devnet that has lost most of them must be started again.
