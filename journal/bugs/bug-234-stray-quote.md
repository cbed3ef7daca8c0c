# 234. A stray quotation mark took a row out of a payout or a watch

**How it showed.** With an inch sign in a name, `pay` said that all lines were paid, and one shop got nothing. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The next row's quotation mark closed the cell. The guard looked for an address only below the cell's first line break, and the lost row's was above it.

**The fix.** Any cell with both a line break and an address is refused. Two marks within one line can join cells too, and move another number under `amount`. So a row with too few cells is refused unless its amount is next to its address.

**What else was tried or weighed.** To refuse every short row is simpler, but people leave out a last empty reference, which the guide allows.

**The test.** `a_stray_quotation_mark_is_refused_and_takes_no_row_or_cell` fails without it.

**The cost.** A note of several lines that names an address is refused.
