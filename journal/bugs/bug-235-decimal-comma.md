# 235. `250,50 EUR` paid 2.50

**How it showed.** The row was read as 250 units with the reference `50 EUR`. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** Two digits after a comma counted as decimals only if nothing followed them.

**The fix.** Digits that are followed by a currency are taken for the rest of a sum, however many they are, and the row is refused.

**The test.** `a_sum_with_a_comma_is_not_read_as_two_cells` fails without it.

**The cost.** A reference such as `50 EUR` needs quotation marks. A bare `2500,50` is still an amount and the reference 50, as the guide has it: to refuse that would refuse every file with numbered references.

**Attacked.** A later mend took at most three digits for decimals, and another model had `250,500000 USDC` paid as 250 units. Any number of digits counts again if the currency comes next.
