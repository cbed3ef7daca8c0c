//! Only the user knows whose an equal payment without the payout's mark is: one made by hand, or any of release 0.2.0.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use tidewater_chain::{Address, Receipt, Reference};
use tidewater_client::ProvenBlock;

use super::journal::State;
use super::signer::Mark;
use super::{Run, lacks_receipt, notes};
use crate::dates::date;
use crate::output::note;

/// Whether the chain has paid lines that the journal does not know of.
#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Restored {
    /// Count the lines that are found on the chain as paid
    Yes,
    /// Pay them once more, unless this payout may have made those very transfers
    No,
}

/// The rows that have neither a reference nor a receipt. A payment by hand cannot bear the reference that the id gives them.
pub(super) struct Unreferenced {
    /// By receiver and amount.
    places: HashMap<(Address, u64), Vec<usize>>,
    /// The terms of all the payout's rows.
    known: HashSet<(Address, u64, Reference)>,
}

impl Run {
    /// Those rows, if the user of a payout with an id has asked for payments by hand to be counted.
    pub(super) fn unreferenced(&self) -> Option<Unreferenced> {
        if self.plan.began_without_id() || self.restored != Some(Restored::Yes) {
            return None;
        }
        let mut places = HashMap::<_, Vec<_>>::new();
        for place in self.places(lacks_receipt).into_iter().filter(|&it| self.rows[it].reference.is_none()) {
            places.entry((self.rows[place].address, self.rows[place].amount.get())).or_default().push(place);
        }
        let payments = self.rows.iter().enumerate().map(|(place, row)| self.plan.payment(place, row, 0));
        let known = payments.map(|it| (it.receiver, it.amount, it.reference)).collect();
        Some(Unreferenced { places, known })
    }

    /// Fails if `block` has a payment that may have been meant for one of those `rows`.
    pub(super) fn refuse_lookalikes(&self, block: &ProvenBlock, rows: &Unreferenced) -> Result<()> {
        let (height, journal) = (block.proof().header.height, self.journal.borrow());
        for transfer in block.block().body().transfers().iter().filter(|_| height > self.plan.begun) {
            let paid = &transfer.payment;
            if paid.sender == self.plan.order.sender
                && !rows.known.contains(&(paid.receiver, paid.amount, paid.reference))
                && let Some(places) = rows.places.get(&(paid.receiver, paid.amount))
                && let Some(&place) = places.iter().find(|&&it| {
                    lacks_receipt(&journal.states()[it])
                        && self.rows[it].payee().check_reference(paid.reference).is_ok()
                })
            {
                bail!(
                    "line {}: this account paid the same amount to the same address at height {height}, in transfer {}, \
                     but the line has no reference to tell it by.\nIf that was another payment, drop `--restored yes`. \
                     Otherwise never run this id again: pay only the lines that the sender's statement lacks, under a \
                     new id",
                    self.rows[place].line,
                    transfer.id(&self.client.chain().id())
                );
            }
        }
        Ok(())
    }

    /// Whether a payment that was made in another way may stand for a row. Only whole blocks show those.
    pub(super) fn heeds_equal_payments(&self) -> bool {
        let by_default = self.plan.began_without_id() || self.has_references;
        self.restored.map_or(by_default, |it| it == Restored::Yes)
    }

    /// Looks for such payments before a transfer that can still take effect is sent again, and for the payout's own in any earlier
    /// period that the journal does not record as searched.
    pub(super) async fn search_before_resending(&self) -> Result<()> {
        let expiry = |state: &State| if let State::Signed(expires) = *state { Some(expires) } else { None };
        let last = self.journal.borrow().states().iter().filter_map(expiry).max();
        let is_covered = |last| self.periods().covers_earlier(self.searched.get(), last);
        match last.filter(|&last| self.heeds_equal_payments() || !is_covered(last)) {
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
        let expires = receipt.transfer.payment.last_height();
        // Two payouts of 0.2.0 that have signed the very same transfer each know it by its mark, and need no question.
        let is_shared = self.plan.began_without_id()
            && self.restored.is_none()
            && [State::Signed(expires), State::Expired(expires)].contains(&state);
        let advice = match mark {
            Mark::Own => return Ok(true),
            _ if receipt.block.header.height <= begun => return Ok(false),
            // Its reference comes from this payout's salt.
            Mark::Plain if self.rows[place].reference.is_none() => return Ok(true),
            Mark::Plain => {
                "Release 0.2.0 signs just that transfer for this payout, and for any other that shares the line and \
                 began with it. Add `--claim-unmarked` to count such lines as paid. If another payout has counted one \
                 too, then pay that line in a new payout."
            }
            Mark::Other if !is_shared && self.heeds_equal_payments() => {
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
