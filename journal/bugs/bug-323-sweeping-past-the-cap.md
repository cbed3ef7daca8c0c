# 323. Sweeping the fee account passed the cap without bound

**How it showed.** With a cap of 2, twenty sweeps to new addresses left 23 accounts. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** The emptied fee account made room for the receiver, and then opened again, as it may beyond the cap.

**The fix.** Admission, leaders and `pay`'s checks use `Totals::admit`, which lets the fee account open no account that leaves the count above the cap. That holds with no fee too, for any payment can open the fee account again. What is valid is unchanged, so old blocks replay and a half upgraded chain does not fork.

**The test.** `admission_and_leaders_do_not_let_the_fee_account_pass_its_place_beyond_the_cap_on` fails without it. The model test of money now expects this refusal of admission, and the same blocks as before.

**The cost.** At the cap, fees can be swept only to an account that exists.

**Other leaders.** One that is Byzantine, or of release 0.2.0, could still include such a transfer. Now a validator votes for such a block only once a fifth of the stake has, which liars alone cannot bring about. Until then it lets the slot time out.
`a_block_that_sweeps_the_fee_account_past_the_cap_gets_no_vote_…` fails without that. It replaces an expected failure that wanted the block to be invalid.

That would have taken protocol 3. It would have protected no chain until that chain enacted it, and would then have shut out every released client. A withheld vote is always safe, and needs neither.

**Honest leaders.** A model that tested that, and wrote none of it, emptied an account while the fee account was swept to it, and 40 of 100 slots were skipped. A window's first block is tried on an ancestor, where the sweep was sound. Before votes were withheld, the same race passed the cap.
Under a cap, the fee account's transfers now wait for the window's second block, which costs them a slot. `under_a_cap_the_fee_account_pays_only_in_…` tests that.

**What remained.** While validators of 0.2.0 and liars had a fifth of the stake together, such a block could pass. With less, a leader of 0.2.0 that included the transfer lost the rest of its window.

**Protocol 3** makes such a block invalid, in the ledger and in the checker's own replay. `a_sweep_that_others_certify_does_not_pass_the_cap_under_protocol_3` was the expected failure, and a test of the ledger meets the rule on both sides of the upgrade's boundary.

The withheld vote stays for protocol 2. Without it one Byzantine leader could pass the cap on any chain that has not moved on, which 0.3.0 prevents. Every release from which a chain can now upgrade withholds that vote, so the known issue has ended there too. Protocol 1 has no cap.
