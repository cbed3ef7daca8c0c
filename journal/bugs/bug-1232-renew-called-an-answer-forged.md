# 1232. `renew` called the program's own answer forged

**Found** by a model that tried to break the fix of [1104](bug-1104-a-true-receipt-called-forged.md), on real processes, and wrote none of the code.

**How it showed.** A shop kept what `transfer --json` printed, and its receipts' folder was named by a customer's address. `renew` gave the code `forged`, which breaks N80.

**The cause.** The unproven field `file` may name no third account. That was checked as a part of the claim.

**The fix.** It is checked with the other things that a file says beyond its claim, so the code is `failed`. `verify` refuses such a file as before, and takes the receipt that it names. It costs nothing.

**The test** is `a_true_answer_whose_path_names_another_account_is_not_called_forged`, which failed before.
