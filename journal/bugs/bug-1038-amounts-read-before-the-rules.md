# `pay` paid 1200 EUR as 12.00 USD

**Who found it.** A model that used 0.4.0 as an exchange, a shop and an issuer would, and wrote none of it.

**How it showed.** A proposal had set the currency, and the machine remembered no epochs. `1200` beside `EUR` passed the dry run, and was paid.

**Cause.** The file was read by the genesis's rules, and the epochs were fetched only if that failed. No known currency was taken for none.

**Fix.** The nodes are asked first, and the file is read once. If none answers, the run sends nothing. It still names a fault of the file, and rewrites `results.csv`, for a restored one may call lines `unpaid` that have since been paid.

**Cost.** One more round of questions, also before a bad file is refused.

**Test.** `amounts_are_checked_against_a_currency_that_a_proposal_has_set`.
