//! A journal may be lost, or lack its last steps, and nothing in it shows that. The chain has what those steps paid.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rayon::prelude::*;
use tidewater_api::Code;
use tidewater_chain::{Address, Height, Payment, Reference, Transfer};
use tidewater_client::{Blocks, Error, Fault, ProvenBlock};
use tokio::time::sleep;

use super::journal::State;
use super::{Run, is_paid, lacks_receipt};
use crate::output::progress;

/// How often every node is asked for a block that the chain has.
const ATTEMPTS: usize = 3;
/// A search that is killed loses about so much of its work.
pub(super) const SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// What all of a row's transfers have in common.
type Terms = (Address, Address, u64, Reference);

fn terms(payment: &Payment) -> Terms {
    (payment.sender, payment.receiver, payment.amount, payment.reference)
}

impl Run {
    /// Looks for the rows without a receipt in every block so far.
    pub(super) async fn catch_up(&self) -> Result<()> {
        if self.places(lacks_receipt).is_empty() {
            return Ok(());
        }
        self.search_through(self.client.current_height().await?).await
    }

    /// Looks for payments that were made in another way, in every block so far.
    pub(super) async fn catch_up_with_equals(&self) -> Result<()> {
        if self.places(lacks_receipt).is_empty() {
            return Ok(());
        }
        let (now, begun) = (self.client.current_height().await?, self.plan.begun);
        if self.searched.get() < begun && self.periods().expiry_at(now) == self.plan.first_expiry {
            // Earlier blocks can hold only the payout's own transfers, and those of the present period need no search.
            return self.read_blocks(begun + 1..=now, |_| Ok(())).await;
        }
        self.search_through(now).await
    }

    /// Looks for the rows without a receipt in whole blocks, which takes no node's word. It waits for `through`.
    pub(super) async fn search_through(&self, through: Height) -> Result<()> {
        if self.searched.get() >= through {
            return Ok(());
        }
        // A row has one transfer in each period, so the proof of its expiry spares the reading of that period.
        let end = self.periods().expiry_in(self.searched.get() + 1);
        let is_spared = |state: &State| is_paid(state) || *state == State::Expired(end);
        if !self.heeds_equal_payments() && self.journal.borrow().states().iter().all(is_spared) {
            self.searched.set(self.client.height().await?.clamp(self.searched.get(), end));
        }
        let mut saved_at = Instant::now();
        let advance = |height| {
            self.searched.set(height);
            if saved_at.elapsed() >= SAVE_INTERVAL {
                self.save_search()?;
                saved_at = Instant::now();
            }
            Ok(())
        };
        self.read_blocks(self.searched.get() + 1..=through, advance).await?;
        self.searched.set(self.searched.get().max(through));
        Ok(())
    }

    /// Searches the blocks at these `heights` while any row lacks a receipt, and tells `on_searched` of each.
    async fn read_blocks(
        &self,
        heights: RangeInclusive<Height>,
        mut on_searched: impl FnMut(Height) -> Result<()>,
    ) -> Result<()> {
        let (mut wanted, unreferenced) =
            (self.by_terms(self.places(lacks_receipt).into_iter()), self.unreferenced());
        let bar = progress("Searching the blocks", (heights.end() + 1).saturating_sub(*heights.start()));
        let mut blocks = self.client.blocks(*heights.start());
        for height in heights {
            if wanted.is_empty() {
                break;
            }
            let block = self.next_block(&mut blocks, height).await?;
            self.search_block(&block, &mut wanted)?;
            unreferenced.iter().try_for_each(|rows| self.refuse_lookalikes(&block, rows))?;
            on_searched(height)?;
            bar.inc(1);
        }
        Ok(())
    }

    fn by_terms(&self, places: impl Iterator<Item = usize>) -> HashMap<Terms, usize> {
        places.map(|place| (terms(&self.plan.payment(place, &self.rows[place], 0)), place)).collect()
    }

    /// Lets the next run go on from where this one has come.
    pub(super) fn save_search(&self) -> Result<()> {
        let (mut journal, for_equals) = (self.journal.borrow_mut(), self.heeds_equal_payments());
        if self.searched.get() <= journal.searched(for_equals).max(self.plan.searched(self.client.chain())) {
            return Ok(());
        }
        journal.note_search(self.searched.get(), for_equals);
        journal.save_search()
    }

    /// Settles the `wanted` rows for which `block` has this payout's own transfer, or one that may stand for it.
    fn search_block(&self, block: &ProvenBlock, wanted: &mut HashMap<Terms, usize>) -> Result<()> {
        let (signer, expires) = (&self.signer, self.periods().expiry_in(block.proof().header.height));
        let equal = |(index, transfer): (usize, &Transfer)| {
            let place = *wanted.get(&terms(&transfer.payment))?;
            let receipt = block.receipt(index).expect("the block has that transfer");
            Some((place, signer.mark_of(transfer, expires), receipt))
        };
        let equals: Vec<_> =
            block.block().body().transfers().par_iter().enumerate().filter_map(equal).collect();
        let mut found = Vec::new();
        for (place, mark, receipt) in equals {
            let terms = terms(&receipt.transfer.payment);
            if wanted.contains_key(&terms) && self.is_paid_by(place, mark, &receipt)? {
                wanted.remove(&terms);
                found.push((place, receipt));
            }
        }
        self.bar.inc(found.len() as u64);
        self.journal.borrow_mut().settle(&found, &[])
    }

    /// A stall or a busy node is waited out, but a block that the nodes have dropped is not.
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
            if error.heard(Code::Busy) {
                sleep(self.client.chain().slot_time()).await;
            } else if !is_silent && self.client.current_height().await.is_ok_and(|now| now > height) {
                refusals += 1;
            }
            let advice = if refusals == ATTEMPTS {
                "Name a follower that keeps that block with --api."
            } else if began.elapsed() >= self.patience {
                "The chain has stalled, or its nodes are busy or out of reach."
            } else {
                continue;
            };
            let spared = match self.heeds_equal_payments() {
                true => " If no line was paid in another way, `--restored no` needs fewer blocks.",
                false => "",
            };
            bail!(
                "cannot search block {height} for lines that this journal has no record of: {error}\n{advice}{spared}"
            );
        }
    }
}
