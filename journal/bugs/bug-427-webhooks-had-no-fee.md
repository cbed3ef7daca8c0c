# 427. Books kept from webhooks drifted

**Found** by a model that built a checkout on the clients, and wrote none of them.

**How it showed.** On a chain with a fee, the messages added up to 3,000 and the balance was 2,999. Nothing marked a mint or a burn.

**The fix.** Each payment has `fee`, `minted` and `burned`, by the rules of money at its block's height. The client has checked the block's epoch by then, so no node's word is taken.

**What stays.** The fee account earns from every transfer of the chain, and none of that is a payment. `watch` says so if that account is in its list.

**Test.** `books_kept_from_watch_alone_agree_with_the_balance_through_fees_mints_and_burns`.
