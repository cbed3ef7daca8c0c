# 237. References were dropped, or paid as a spreadsheet had ruined them

**How it showed.** Under `References`, `paymentReference` or `memo`, each payment got a random reference with no word of it. `#N/A` and `2.02701E+11` were paid letter for letter. It was found by a model that tried failures from public reports on the program, and wrote none of it.

**The cause.** Nothing said that a column was passed over, and any printable text was a reference.

**The fix.** A heading that is like `reference` is refused unless an exact one is there. Any other column that is not read is named in a note. Failed formulas, exponents and stray quotation marks are refused, unless an apostrophe comes first.

**The test.** `no_column_of_references_is_dropped_in_silence` and `a_reference_that_a_spreadsheet_has_ruined_is_refused` fail without it.

**The cost.** `#ABC` needs an apostrophe. Leading zeros or last digits that a spreadsheet has dropped cannot be seen.
