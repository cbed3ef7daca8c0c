//! Searching a period without its blocks, by a proof for each unpaid row. One takes about half a megabyte, however full they are.

use std::time::Instant;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tidewater_chain::Height;
use tidewater_client::Error;

use super::journal::State;
use super::search::SAVE_INTERVAL;
use super::{Run, is_free};

/// Up to so many proofs are tried before whole blocks, which cost less on an idle chain.
const FEW_PROOFS: usize = 32;
/// For more rows than this, proofs outweigh even full blocks.
const MOST_ROWS: usize = 2048;
const PROOFS_AT_ONCE: usize = 8;

impl Run {
    /// Whether proofs should come first for so many `periods`.
    pub(super) fn needs_few_proofs(&self, periods: usize) -> bool {
        self.places(is_free).len().saturating_mul(periods) <= FEW_PROOFS
    }

    pub(super) fn can_audit(&self, periods: usize) -> bool {
        !self.heeds_equal_payments() && (periods == 0 || self.places(is_free).len() <= MOST_ROWS)
    }

    /// Looks for the unpaid rows in the next periods, which have these `ends`. It says whether the nodes gave every proof.
    pub(super) async fn audit_periods(&self, ends: &[Height]) -> Result<bool> {
        let mut saved_at = Instant::now();
        for &end in ends {
            if !self.audit(end).await? {
                return Ok(false);
            }
            self.searched.set(self.searched.get().max(end));
            if saved_at.elapsed() >= SAVE_INTERVAL {
                self.save_search()?;
                saved_at = Instant::now();
            }
        }
        Ok(true)
    }

    async fn audit(&self, expires: Height) -> Result<bool> {
        let is_open = |&place: &usize| {
            let state = self.journal.borrow().states()[place];
            self.searched.get() < expires && state != State::Expired(expires)
        };
        let prove = async |place: usize| {
            let own = self.signer.sign(self.plan.payment(place, &self.rows[place], expires));
            (place, self.client.audit(&own).await)
        };
        let places = self.places(is_free).into_iter().filter(is_open);
        let mut outcomes = stream::iter(places).map(prove).buffer_unordered(PROOFS_AT_ONCE);
        while let Some((place, outcome)) = outcomes.next().await {
            let receipt = match outcome {
                Ok(receipt) => receipt,
                Err(Error::Duplicate(receipt)) => *receipt,
                Err(Error::Expired(_)) => continue,
                Err(_) => return Ok(false),
            };
            if self.is_paid_by(place, self.signer.mark_of(&receipt.transfer, expires), &receipt)? {
                self.journal.borrow_mut().settle(&[(place, receipt)], &[])?;
                self.bar.inc(1);
            }
        }
        Ok(true)
    }
}
