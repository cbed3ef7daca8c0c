# A payout whose journal was lost paid everything again

**Who found it.** A model that tested payouts as an exchange would, and wrote none of the code.

**How it showed.** The journal was lost, and the same command ran under another home or none, behind a changed link, after one failed read, or on a restored machine. It paid the file again, with status 0.

**Cause.** No journal and no note in the home folder was taken for a new payout, which drew a new salt.

**Fix.** The caller's command carries an id from which every transfer follows. With no id, nothing is sent. Only payouts of 0.2.0 still have notes. See [the design](../payout-identity.md).

**Test.** `a_payout_whose_journal_and_home_are_lost_pays_no_line_again`. It replaces a test that asserted the second payment.

**Cost.** The command has changed, and a run with no journal reads the blocks since its id was made.
