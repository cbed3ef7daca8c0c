//! A journal that was restored from a backup lacks its last steps, and nothing in it shows that. The chain has what they paid.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use tidewater_chain::{Address, Height, Payment, Receipt, Reference};

use super::journal::State;
use super::{Run, is_free};
use crate::output::progress;

/// How often every node is asked for one block.
const ATTEMPTS: usize = 3;

/// Whether a journal was restored from a backup.
#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Restored {
    /// Count the lines that are found on the chain as paid
    Yes,
    /// Do not search the blocks so far
    No,
}

/// What all of a row's transfers have in common.
type Terms = (Address, Address, u64, Reference);

fn terms(payment: &Payment) -> Terms {
    (payment.sender, payment.receiver, payment.amount, payment.reference)
}

impl Run {
    /// Looks for the rows that the journal calls unpaid among the transfers since its last step, and learns how long a transfer
    /// that a lost step has signed could live.
    pub(super) async fn catch_up(&self) -> Result<()> {
        if !self.journal.borrow().has_begun() || self.places(is_free).is_empty() {
            return Ok(());
        }
        let is_whole = self.restored == Some(Restored::No);
        ensure!(
            is_whole || !self.journal.borrow().is_superseded()?,
            "another journal has begun these same lines under the name that this one has or had, and may have paid them. \
             Put that one back, or add `--restored no` if they are to be paid once more"
        );
        // A node that is cut off proves an old height, but gives no balance.
        self.client.balance(&self.key.address()).await?;
        let now = self.client.height().await?;
        let searched = self.journal.borrow().searched(self.client.chain());
        if is_whole {
            self.searched.set(searched.max(now));
            return Ok(());
        }
        self.searched.set(searched);
        self.lost_expiry.set(self.periods().expiry_at(now));
        self.search_through(now).await
    }

    /// Looks for the rows that the journal calls unpaid in whole blocks, which takes no node's word. It waits for `through`.
    pub(super) async fn search_through(&self, through: Height) -> Result<()> {
        if self.searched.get() >= through {
            return Ok(());
        }
        let (mut wanted, expired) = {
            let (journal, places) = (self.journal.borrow(), self.places(is_free));
            let entry = |&place: &usize| (terms(&journal.payment(place, &self.rows[place], 0)), place);
            let expiry = |&place: &usize| match journal.states()[place] {
                State::Expired(expires) => expires,
                _ => 0,
            };
            (HashMap::<_, _>::from_iter(places.iter().map(entry)), places.iter().map(expiry).min())
        };
        // A row has one transfer in each period, so the proof of its expiry spares the reading of that period.
        let proven = expired.unwrap_or_default().min(self.client.height().await?);
        let mut next = self.searched.get().max(proven) + 1;
        let bar = progress("Searching the blocks", (through + 1).saturating_sub(next));
        let (mut blocks, mut failures) = (self.client.blocks(next), 0);
        while next <= through && !wanted.is_empty() {
            let block = match blocks.next().await {
                Ok(block) => block,
                Err(error) if failures + 1 == ATTEMPTS => bail!(
                    "cannot search block {next} for lines that this journal has no record of: {error}\nIf that block is \
                     old, name a follower that keeps it with --api, or add `--restored no` if this journal was never \
                     copied or restored from a backup."
                ),
                Err(_) => {
                    failures += 1;
                    continue;
                }
            };
            let found =
                block.block().body().transfers().iter().enumerate().filter_map(|(index, transfer)| {
                    Some((
                        wanted.remove(&terms(&transfer.payment))?,
                        block.receipt(index).expect("the block has that transfer"),
                    ))
                });
            self.count_as_paid(&Vec::from_iter(found))?;
            (next, failures) = (next + 1, 0);
            bar.inc(1);
        }
        self.searched.set(through);
        Ok(())
    }

    /// An equal payment may be another one that was meant, such as the next month's rent. Only the user knows.
    fn count_as_paid(&self, found: &[(usize, Receipt)]) -> Result<()> {
        let Some((place, receipt)) = found.first() else { return Ok(()) };
        ensure!(
            self.restored == Some(Restored::Yes),
            "line {}: this account made the same payment at height {}, in transfer {}, and the journal has no record of \
             it.\nIf the journal was restored from a backup, or its lines were paid in another way, add `--restored yes` to \
             count such lines as paid. If they are to be paid once more, add `--restored no`.",
            self.rows[*place].line,
            receipt.block.header.height,
            receipt.transfer.id(&self.client.chain().id())
        );
        self.bar.inc(found.len() as u64);
        self.journal.borrow_mut().settle(found, &[])
    }
}
