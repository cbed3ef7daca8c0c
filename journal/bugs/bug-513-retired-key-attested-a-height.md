# A key that had left could attest a height

**Who found it.** A model that tested equal payments and payouts, and wrote none of that code. No release had it.

**How it showed.** A founder with a third of the stake was removed. Its key then signed a challenge with height 1, and a client that had verified block 87 believed that no block was above 1.
So a fifth of any past committee passed [the proof of freshness](../proof-of-freshness.md) in every later epoch, and `unpaid` rested on the clock alone again.

**Cause.** A barrier is weighed by the committee at its own height, which the signer chooses, and `pay` asks only that the height be low enough.

**Fix.** A barrier below a block that the client had verified before the challenge is ignored. No true one is so low.

**Test.** `a_key_that_has_left_attests_no_height_of_its_old_epoch` fails without that.

**The rest.** Nodes could still replay an old epoch, with a fifth of its keys, to a client that had seen no later block and whose clock had gone back to that moment. So barriers now count only with 60% of the stake, as a receipt does.
To answer a new challenge then takes an overturned committee, against a client that has missed its retirement, which is the limit of every proof. Where the nodes hold less, the sender pays itself 1, and an empty one ends `undecided`. The test is `a_third_of_an_old_committee_attests_no_height_…`.
