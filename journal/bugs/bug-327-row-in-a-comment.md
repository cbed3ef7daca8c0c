# 327. `genesis` left a holder out in silence

**How it showed.** The last line of `balances.csv` ended in a comment, with no line break. The guide's `echo … >> balances.csv` made the next holder a part of it. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** All after `#` was thrown away unread, in payouts and lists too.

**The fix.** A comment is refused if an address in it is joined to the text before it, or has an amount after it. A row that is commented out whole is still a comment.

**The test.** `a_row_that_is_appended_to_a_comment_is_refused` fails without it.

**The cost.** A comment such as `# was ADDRESS,5` is refused.

**Attacked.** Another model hid a row after a colon or a quotation mark in a comment, and in the last cell of a list's row. An address in a comment must now follow a space, and a row with several addresses must have the header's cells.
