# 243. A row without an address replaced a list's header

**How it showed.** With `Ann,#N/A,` as the first row, every column was watched, and a payment to a customer's own wallet was `incoming`. In a list of one column, `#N/A` was skipped. It was found by a model that tested payouts, watching and statements, and wrote none of them, and by another that tried failures from public reports.

**The cause.** Each row above the first address became the header in turn. Any lone cell that began with `#` was a comment.

**The fix.** The header is found first, and every row below it must have an address. A failed formula is neither a comment nor a title. Under a heading that is only like `address`, addresses must all be in one column.

**The test.** `a_first_row_without_an_address_is_not_taken_for_the_header` and `a_failed_formula_is_no_comment_and_no_title` and `no_other_column_is_watched_in_place_of_the_named_one` fail without it.

**The cost.** `#Shops` needs a space to be a comment, and a list with no header may have only one title. That title cannot be told from a first row whose address is missing, so a note names its line.

**Attacked.** Another model still had strangers watched: after a comma in a comment, under a commented `deposit address`, and under `address,`. It also had four sound lists refused, for the earliest likely row became the header. All are mended, with two tests, but one: a title with a comma above a header that has no column `address` is refused, for it looks like a header above a row with no address.

**Attacked again.** That mend dropped a cell after a comment, and passed over a commented header above a short row. A cell that may be either is now refused, as are two comments that may each be the header.

**Sound files.** Commas within comments no longer make a list a table, so a comment above it is not taken for its header. `a_title_or_a_comment_with_commas_is_no_header` has the case. The title with a comma stays refused, and the message now says to name the column. So does an address that follows no space in a comment, for an appended row gives the same bytes.
