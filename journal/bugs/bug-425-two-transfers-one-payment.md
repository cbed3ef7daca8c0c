# Two transfers both gave status 0, and one payment moved

**Who found it.** A model that read other systems' public reports, and wrote none of this code.

**How it showed.** Two workers each withdrew 250 to one address, with one deposit tag and their own `--receipt`. Six withdrawals gave status 0, and 750 moved.

**Cause.** `expires` followed from the height, and the signature from the fields, so both made one transfer. Any receipt with its id was taken. [Bug 232](bug-232-shared-transfer.md) had mended that for `pay` alone.

**Fix.** [A mark in each signature](../equal-payments.md), which the receipt must bear. `transfer` signs again after a duplicate. An outside signer's payments have [a nonce](../equal-payments.md#the-nonce), from protocol 3 on.

**Test.** `equal_transfers_of_several_runs_at_one_height_are_each_paid` and `a_saved_transfer_is_not_given_the_receipt_of_an_equal_payment` fail with the program of 0.3.0. Their node's height stands still, so they need no race. `equal_orders_of_two_clients_are_each_paid_from_an_outside_signer` failed until the nonce, and still does under protocol 2.
