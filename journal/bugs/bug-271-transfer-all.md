# 271. `transfer --all` left money, and a liar could steer it

**How it showed.** It left 20 when the fee fell. A lying first node crashed it with a height of 2^64 - 1, or made it pay 1 of 1,000. A model that tested the clients, and wrote none of them, found it.

**The cause.** It took the balance and the height on one node's word, and the fee of the next block for the transfer's whole life.

**The fix.** `Client::agreed_balance` needs more than half of the nodes, and gives a proven height. The transfer expires before the fee changes.

**The test.** `an_agreed_balance_is_not_the_word_of_the_first_node` and `a_transfer_of_everything_does_not_outlive_the_fee_that_it_allows_for` test new functions, so they could not run on the old code.

**The cost.** It fails while half its nodes are down, and can expire just before a change of the fee.

**What remains.** The ledger credits the fee account with its own fee, so no transfer can empty it. We first refused it, but that broke a sweep of fees that works today. It now says what it keeps, and `a_transfer_of_everything_empties_the_fee_account` is expected to fail.

**The fix broke the sweep of a busy account.** A second model found that 16 of 16 failed, because nodes at different distances gave the balances of different blocks. It now takes a balance that a majority reaches and a majority does not exceed, and reads again for nine slots until there is one. `nodes_that_see_a_moving_balance_…` failed before.
The highest balance that a majority reaches would have let a liar choose the amount while the third node is down.

**It could mint.** By that model's reading, a sweep by the coming issuer could take effect after the boundary. Held up by a proxy, one minted 500 on the release. It now expires before. `a_transfer_of_everything_expires_before_its_sender_becomes_the_issuer` failed before.
