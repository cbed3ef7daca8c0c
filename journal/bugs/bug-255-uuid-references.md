# 255. A payout with UUIDs as references was refused

**How it showed.** A file of 500 failed with "may be one amount or two cells". It was found by a model that tried failures from public reports on the program, and wrote none of it.

**The cause.** Three digits at the start of the next cell counted as thousands, whatever followed them, and though the cells were quoted.

**The fix.** They count only if no letter or digit follows, the amount ends in a digit, and no quotation mark parts the two.

**The test.** `a_reference_that_only_begins_like_a_number_is_paid` fails without it.

**The cost.** A bare `250,101` stays refused, for it has two meanings.
