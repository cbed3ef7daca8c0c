# `pay` dropped a tag that a spreadsheet or a database had spelled its own way

**Who found it.** Two models that tested 0.4.0 as its users would, and wrote none of it.

**How it showed.** `42.0`, `1.23457E+11` or `="7"` under `destination tag`, or any number under `DESTINATIONTAG`, was paid with a random reference and status 0. The money reached an exchange with no customer.

**Cause.** The check refused only a cell that parsed as a tag, under a heading with that whole word. So what it could not read passed.

**Fix.** It refuses whatever looks like a number or a failed formula, unless that spells the tag which the payment carries. A word of a heading may have been run together with others, which also holds for currencies, references and outcomes. `memo` and `dt` count too, if the whole cell is a number and no date. A currency or an outcome is seen inside `'…` and `="…"`. Variants of a file then showed that `EUR.` and full-width letters passed too, which they no longer do.

**Cost.** A file with a plain number under `memo`, or under a word such as `Zahltag`, is refused until that column is renamed.

**Test.** `a_tag_is_honoured_or_refused_however_a_spreadsheet_has_spelled_it` and `a_currency_is_seen_however_a_spreadsheet_has_spelled_it_or_its_heading`.
