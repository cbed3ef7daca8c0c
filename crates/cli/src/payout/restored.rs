//! A journal that was restored from a backup lacks its last steps, and nothing in it shows that. The chain has what they paid.

use std::collections::HashMap;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use tidewater_chain::{Address, Height, Payment, Receipt, Reference};
use tidewater_client::{Blocks, Error, Fault, ProvenBlock};

use super::journal::State;
use super::{Run, is_free};
use crate::dates::date;
use crate::output::{note, progress};

/// How often every node is asked for a block that the chain has.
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
    /// Looks for the rows that the journal calls unpaid among the transfers since its last step.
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
        let now = self.client.current_height().await?;
        if is_whole {
            self.journal.borrow_mut().disown(now);
        }
        self.searched.set(self.journal.borrow().searched(self.client.chain()));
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
        let mut blocks = self.client.blocks(next);
        while next <= through && !wanted.is_empty() {
            let block = self.next_block(&mut blocks, next).await?;
            let found =
                block.block().body().transfers().iter().enumerate().filter_map(|(index, transfer)| {
                    Some((
                        wanted.remove(&terms(&transfer.payment))?,
                        block.receipt(index).expect("the block has that transfer"),
                    ))
                });
            self.count_as_paid(&Vec::from_iter(found))?;
            next += 1;
            bar.inc(1);
        }
        self.searched.set(through);
        Ok(())
    }

    /// A stall is waited out, but a block that the nodes have dropped is not.
    async fn next_block(&self, blocks: &mut Blocks, height: Height) -> Result<ProvenBlock> {
        let (began, mut refusals) = (Instant::now(), 0);
        loop {
            let error = match blocks.next().await {
                Ok(block) => return Ok(block),
                Err(error) => error,
            };
            let is_silence = |fault: &Fault| matches!(fault, Fault::TimedOut | Fault::Unreachable(_));
            let is_silent =
                matches!(&error, Error::Unanswered(faults) if faults.iter().all(|it| is_silence(&it.1)));
            refusals +=
                usize::from(!is_silent && self.client.current_height().await.is_ok_and(|now| now > height));
            let advice = if refusals == ATTEMPTS {
                "Name a follower that keeps that block with --api. If none does, and this journal was never copied or \
                 restored from a backup, add `--restored no`."
            } else if began.elapsed() >= self.patience {
                "The chain has stalled, or its nodes are out of reach."
            } else {
                continue;
            };
            bail!(
                "cannot search block {height} for lines that this journal has no record of: {error}\n{advice}"
            );
        }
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
        // A machine that went back may hold the note of an earlier payout of these lines, which looks the same.
        if !self.has_found.replace(true) {
            let header = &receipt.block.header;
            note(&format!(
                "warning: lines count as paid by transfers from height {} on, dated {}. If you began this payout after \
                 that, they are an earlier payout's: pay the file under a new journal",
                header.height,
                date(header.time.unix_ms)
            ));
        }
        self.bar.inc(found.len() as u64);
        self.journal.borrow_mut().settle(found, &[])
    }
}
