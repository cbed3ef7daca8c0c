# 1104. `renew` called a true receipt forged

**Found** by a model that tested the clients on real processes, and wrote none of them.

**How it showed.** The owner had added an order's number to a saved receipt. `renew` gave the code `forged`, on which a script would take back a true credit.

**The cause.** Every failure of the file's check got that code.

**The fix.** Only a failure of what the file claims does. An added field is refused with `failed`, and named.

**The test** is `a_true_receipt_with_a_field_of_its_owners_is_not_called_forged`, which failed before.
