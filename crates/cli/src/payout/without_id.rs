//! Release 0.2.0 signed a payout as any other sender does, so only the user knows whose an equal payment is.

use anyhow::{Result, ensure};
use tidewater_chain::Receipt;

use super::journal::State;
use super::signer::Mark;
use super::{Run, lacks_receipt, notes};
use crate::dates::date;
use crate::output::note;

/// Whether a journal was restored from a backup, or lost.
#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Restored {
    /// Count the lines that are found on the chain as paid
    Yes,
    /// Pay them once more, unless this payout may have made those very transfers
    No,
}

impl Run {
    /// Whether a payment that was made in another way may stand for a row. Only whole blocks show those.
    pub(super) fn heeds_equal_payments(&self) -> bool {
        self.plan.began_without_id() && self.restored != Some(Restored::No)
    }

    /// Looks for such payments before a transfer that can still take effect is sent again.
    pub(super) async fn search_before_resending(&self) -> Result<()> {
        let expiry = |state: &State| if let State::Signed(expires) = *state { Some(expires) } else { None };
        let last = self.journal.borrow().states().iter().filter_map(expiry).max();
        match last.filter(|_| self.heeds_equal_payments()) {
            Some(last) if last > self.client.height().await? => self.catch_up().await,
            _ => Ok(()),
        }
    }

    /// Fails if another journal may have paid the rows without a receipt, be they signed or not.
    pub(super) fn check_not_superseded(&self) -> Result<()> {
        if !self.plan.began_without_id()
            || self.restored == Some(Restored::No)
            || self.places(lacks_receipt).is_empty()
        {
            return Ok(());
        }
        ensure!(
            !notes::is_superseded(self.journal.borrow().folder(), &self.plan)?,
            "another journal has begun these same lines under the name that this one has or had, and may have paid them. \
             Put that one back, or add `--restored no` if they are to be paid once more"
        );
        Ok(())
    }

    /// Whether this payment, which has the terms of the row at `place`, pays that row. It fails if it cannot tell.
    pub(super) fn is_paid_by(&self, place: usize, mark: Mark, receipt: &Receipt) -> Result<bool> {
        let (state, begun) = (self.journal.borrow().states()[place], self.journal.borrow().begun());
        let expires = receipt.transfer.payment.expires;
        let is_open =
            lacks_receipt(&state) && ![State::Signed(expires), State::Expired(expires)].contains(&state);
        let advice = match mark {
            _ if receipt.block.header.height <= begun => return Ok(false),
            Mark::Own => return Ok(true),
            // Its reference comes from this payout's salt.
            Mark::Plain if self.rows[place].reference.is_none() => return Ok(true),
            Mark::Plain => {
                "Release 0.2.0 signs just that transfer for this payout, and for any other that shares the line and \
                 began with it. Add `--claim-unmarked` to count such lines as paid. If another payout has counted one \
                 too, then pay that line in a new payout."
            }
            Mark::Other if is_open && self.heeds_equal_payments() => {
                "If lines of this payout were paid in another way, add `--restored yes` to count them as paid. If \
                 they are to be paid once more, add `--restored no`."
            }
            Mark::Other => return Ok(false),
        };
        let (line, header) = (self.rows[place].line, receipt.block.header);
        let when = format!("at height {}, dated {}", header.height, date(header.time.unix_ms));
        ensure!(
            self.restored == Some(Restored::Yes) || mark == Mark::Plain && self.claims_unmarked,
            "line {line}: this account made the same payment {when}, in transfer {}, and the journal has no receipt of \
             it.\n{advice}",
            receipt.transfer.id(&self.client.chain().id())
        );
        if mark == Mark::Other {
            note(&format!(
                "warning: line {line} counts as paid by a transfer that this payout did not sign, {when}"
            ));
            if let State::Signed(last) = state {
                note(&format!(
                    "warning: line {line} may have been paid twice, for an earlier run signed it too. If that transfer left, \
                     it can take effect up to height {last}; check the sender's statement after that"
                ));
            }
        } else if !self.has_warned.replace(true) {
            note(&format!(
                "warning: unmarked transfers count on your word, the first being that of line {line}, {when}. If another \
                 payout has counted one too, pay its line under a new id and journal"
            ));
        }
        Ok(true)
    }
}
