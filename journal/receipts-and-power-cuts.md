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

[The argument](../docs/design/restarts.md#no-answer-trails-a-receipt) is the fence's. The price is that a validator which restarts
during a stall serves nobody until the stall ends.

With it, 20,000 seeds passed, and so did the same cut on 8 machines, once. That one run proves little, since the cut must fall in the gap.

The audit then failed seed 50021. There 35% of the stake had lost its disk, which is more than the argument allows, but a peer had shown a certificate for the
slot in question. Now the highest certified slot must be decided too. With that much stake forgetful, other such cases surely remain.

## The slots after a restart of all

To keep clients away, the status had said `catching_up` until the validator served, even if it voted. The checker took it for down
that long, and both it and the report began to time slots only from the first final block after a restart. So nothing held the slots before
that block to two seconds. The audit saw that.

Now the status has `phase` and `serving`. A wait is timed anew whenever the promise comes to apply again, and a validator's streams count as one. The lab asks
every restarted validator when it votes; it had followed only eight. `/v1/events` opens once a validator has caught up. Without that,
the record would lack the certificates before the first final block, and could give only an upper bound.

The scenarios that we had passed: the slowest such slot was final after 1,425 ms. But they restart all only once or twice. With sixteen restarts
(`all-restart-often`), the checker failed at once. A leader claims its window on disk a whole window early, and never begins one twice. So after
nearly every restart the window that was cut timed out, and then the next, whose leader was there and voting. The block with the backlog then took up to a second more.

| option | |
|---|---|
| Claim the window later | not built. It makes the second timeout rarer, but no shorter |
| The leader votes to skip its window as soon as it resumes | not built. A certificate that forms before the far validators have resumed makes them sit out nine windows |
| **It does so 480 ms later, when the cut window times out, and the others follow a leader's own vote to skip** | no new message. A liar gains nothing that silence would not give it |

| sixteen restarts; 16 real validators on 10 cores of a shared, busy Xeon; one run each | slot certified | slot final |
|---|---|---|
| before | 2,126 ms | 2,163 ms |
| after | 1,529 ms | 1,682 ms |

In the simulator, with seven validators and sixteen points of the cut, the median from the restart to a final block after the cut window fell from 1.9 to 1.4 s.

The margin is still thin. A later run of `all-restart` took 1,869 ms with only one timeout: the first block held 11,768 transfers, and took a second from its close to finality.

**Not mended.** Sometimes the votes in the logs make a certificate at once, and those who had not yet resumed sit out nine windows. In each of the two runs that left
up to three or four of the sixteen out, after a few of the restarts. While they hold over 20%, the promise does not apply, and nothing is timed.
