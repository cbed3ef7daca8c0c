//! A journal may be lost, or lack its last steps, and nothing in it shows that. The chain has what those steps paid.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rayon::prelude::*;
use tidewater_api::Code;
use tidewater_chain::{Address, Height, Payment, Reference, Transfer};
use tidewater_client::{Blocks, Error, Fault, ProvenBlock};
use tokio::time::sleep;

use super::journal::State;
use super::{Run, lacks_receipt};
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

    /// Looks for the rows without a receipt in whole blocks, which takes no node's word. It waits for `through`.
    pub(super) async fn search_through(&self, through: Height) -> Result<()> {
        if self.searched.get() >= through {
            return Ok(());
        }
        let places = self.places(lacks_receipt);
        let mut wanted = self.by_terms(places.iter().copied());
        let expiry = |&place: &usize| match self.journal.borrow().states()[place] {
            State::Expired(expires) => expires,
            _ => 0,
        };
        // A row has one transfer in each period, so the proof of its expiry spares the reading of that period.
        let expired = places.iter().map(expiry).min().unwrap_or_default();
        if expired > self.searched.get() && !self.heeds_equal_payments() {
            self.searched.set(self.client.height().await?.clamp(self.searched.get(), expired));
        }
        let (first, unreferenced) = (self.searched.get() + 1, self.unreferenced());
        let bar = progress("Searching the blocks", (through + 1).saturating_sub(first));
        let (mut blocks, mut saved_at) = (self.client.blocks(first), Instant::now());
        while self.searched.get() < through && !wanted.is_empty() {
            let height = self.searched.get() + 1;
            let block = self.next_block(&mut blocks, height).await?;
            self.search_block(&block, &mut wanted)?;
            unreferenced.iter().try_for_each(|rows| self.refuse_lookalikes(&block, rows))?;
            self.searched.set(height);
            bar.inc(1);
            if saved_at.elapsed() >= SAVE_INTERVAL {
                self.save_search()?;
                saved_at = Instant::now();
            }
        }
        self.searched.set(self.searched.get().max(through));
        Ok(())
    }

    fn by_terms(&self, places: impl Iterator<Item = usize>) -> HashMap<Terms, usize> {
        places.map(|place| (terms(&self.plan.payment(place, &self.rows[place], 0)), place)).collect()
    }

    /// Lets the next run go on from where this one has come.
    pub(super) fn save_search(&self) -> Result<()> {
        let (mut journal, chain, height) =
            (self.journal.borrow_mut(), self.client.chain(), self.searched.get());
        match self.heeds_equal_payments() {
            true if height > journal.searched_for_equals(chain) => journal.save_search_for_equals(height),
            false if height > journal.searched(chain) => journal.save_search(height),
            _ => Ok(()),
        }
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
