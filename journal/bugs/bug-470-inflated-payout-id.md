# An id with an inflated height disowned its own receipts

**Who found it.** A model that attacked with retired keys, and wrote none of the code, left it as a lead.

**How it showed.** An id began 200 blocks ahead of the chain, as forged blocks can make it. Its line was paid twice, with status 0.

**Cause.** The first period's transfers are valid for a whole replay window, which begins below the id's height. `is_paid_by` took any payment up to that height for another payout's, before it looked at the mark. And a search began only above it.

**Fix.** A transfer with the payout's mark counts at any height, and a search covers the whole first period. So paying once no longer rests on that height.

**Test.** `an_id_that_began_at_an_inflated_height_pays_no_line_twice`, with its journal and with none. The program of 0.3.0 pays twice.

**Cost.** The first search reads up to about 135 more blocks, and so as many as each later period's.
