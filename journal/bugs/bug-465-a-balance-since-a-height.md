# 465. `balance --proven --min-height` believed retired keys beside a slow honest node

**How it showed.** A model that wrote none of the code noticed that it waits only three slots for the second of two nodes. With retired keys at the first, it gave their snapshot.

**The cause.** Every other proof is believed only after all nodes have been asked for their epochs. This call went by its own, shorter wait.

**The fix.** It asks first, like the others. A follower that passes the question on does not, for it has a bound of its own, and knows the epochs.

**The test.** `a_balance_since_a_height_waits_for_news_of_a_retirement_…` failed before.

**The cost.** Beside one silent node of two, the call takes 3.6 s more.
