# Answers after everyone has lost power

**The problem.** 24 validators on 8 rented machines all lost power under load. The checker listed 20 violations. The ten that we read were answers, from
validators that had just restarted, that were one block older than receipts which the same validators had given.

A receipt leaves as soon as the certificate forms, and the certificate is synced only with the next vote. If the cut falls
between the two everywhere, nobody has it. All come back, agree that the chain ends a block earlier, and begin to serve.
The votes survive, so that block is final again a second later. No receipt was wrong. But a merchant who held one could be
told "unknown", or shown a balance without its money.

We had known, and had written it into the documents as an exception. The checker made none, and was right. Three earlier power
cuts on all of 1,200 validators, and one on 360, had not shown it. A kill cannot, for it keeps unsynced writes. The simulator
could, but its oracle did not ask. Once it did, one seed in 2,000 failed.

## Options

| | costs | |
|---|---|---|
| Sync the certificate before the receipt | a sync for every receipt, which takes 2 to 4 ms here. It does nothing for an old disk | not built |
| Serve nobody until the window in play is decided | up to four slots at every start, a chain's first included | built, and dropped before it was committed: two forecast tests, whose clients begin at the second block, failed |
| **Serve nobody until the latest slot that any peer has voted in is decided** | a field in the welcome. Nothing at a launch, and about a slot otherwise. The window bounds what a liar can claim | dc713a1 |

[The argument](../docs/restarts.md#no-answer-trails-a-receipt) is the fence's. The price is that a validator which restarts
during a stall serves nobody until the stall ends.

With it, 20,000 seeds passed, and so did the same cut on 8 machines, once. That one run proves little, since the cut must fall in the gap.

The audit then failed seed 50021. There 35% of the stake had lost its disk, which is more than the argument allows, but a peer had shown a certificate for the
slot in question. Now the highest certified slot must be decided too. With that much stake forgetful, other such cases surely remain.
