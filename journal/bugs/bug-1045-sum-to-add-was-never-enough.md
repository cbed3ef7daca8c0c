# The sum that `pay` said to add was never enough

**Who found it.** A model that used 0.4.0 as an exchange, a shop and an issuer would, and wrote none of it.

**How it showed.** At a follower, on a chain with a fee, it said to add 4050, then 25, and then 50. Each run spent a fee or two.

**Cause.** The sum was worked out before the sender [paid itself](../proof-of-freshness.md) to prove the lines unpaid.

**Fix.** After such a payment the funds are checked again, and that is reported. A frozen sender no longer tries it, which took three periods in vain.

**Cost.** One more question.

**Test.** `the_sum_to_add_allows_for_the_fee_of_the_senders_payment_to_itself`.
