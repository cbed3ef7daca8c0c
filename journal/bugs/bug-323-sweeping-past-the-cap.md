# 323. Sweeping the fee account passed the cap without bound

**How it showed.** With a cap of 2, twenty sweeps to new addresses left 23 accounts. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** The emptied fee account made room for the receiver, and then opened again, as it may beyond the cap.

**The fix.** Admission, leaders and `pay`'s checks use `Totals::admit`, which lets the fee account open no account that leaves the count above the cap. That holds with no fee too, for any payment can open the fee account again. What is valid is unchanged, so old blocks replay and a half upgraded chain does not fork.

**The test.** `admission_and_leaders_do_not_let_the_fee_account_pass_its_place_beyond_the_cap_on` fails without it. The model test of money now expects this refusal of admission, and the same blocks as before.

**The cost.** At the cap, fees can be swept only to an account that exists.

**Still open.** A leader that is Byzantine, or of release 0.2.0, can include such a transfer, if the fee account's holder signs it. To forbid that takes a new protocol. `no_valid_block_passes_the_cap_by_sweeping_the_fee_account` is expected to fail.
