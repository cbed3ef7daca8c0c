//! A journal that was restored from a backup lacks its last steps, and nothing in it shows that. The chain has what they paid.

use std::collections::HashMap;

use anyhow::{Result, anyhow, ensure};
use tidewater_api::Position;
use tidewater_chain::{Address, Height, Payment, Receipt, Reference};

use super::{Run, is_free};
use crate::output::progress;

/// So many blocks are read whole, which takes no node's word. For more, a journal that is known to be whole takes a follower's.
const MOST_WHOLE_BLOCKS: Height = 512;
/// How often every node is asked for one block.
const ATTEMPTS: usize = 3;

/// Whether a journal was restored from a backup.
#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Restored {
    /// Count the lines that are found on the chain as paid
    Yes,
    /// Do not search the chain
    No,
}

/// What all of a row's transfers have in common.
type Terms = (Address, Address, u64, Reference);

fn terms(payment: &Payment) -> Terms {
    (payment.sender, payment.receiver, payment.amount, payment.reference)
}

struct Search<'a> {
    run: &'a Run,
    /// The places of the rows that the journal calls unpaid, and that have not been found.
    wanted: HashMap<Terms, usize>,
    /// The first block that has not been searched whole.
    next: Height,
}

impl Run {
    /// Looks for the rows that the journal calls unpaid among the transfers since its last step.
    pub(super) async fn search_chain(&self) -> Result<()> {
        let places = self.places(is_free);
        if !self.is_searched.get() && !places.is_empty() {
            let mut search = {
                let journal = self.journal.borrow();
                ensure!(
                    !journal.is_superseded()?,
                    "another journal has begun these same lines under this name, and may have paid them. Put that one back, \
                     or add `--restored no` if they are to be paid once more"
                );
                let entry = |place| (terms(&journal.payment(place, &self.rows[place], 0)), place);
                let wanted = places.into_iter().map(entry).collect();
                Search { run: self, wanted, next: journal.first_unknown_height(self.client.chain()) }
            };
            // A node that is cut off proves an old height, but gives no balance.
            self.client.balance(&self.key.address()).await?;
            let now = self.client.height().await?;
            let is_whole = self.restored.is_none() && self.journal.borrow().is_known_whole();
            if is_whole && now >= search.next + MOST_WHOLE_BLOCKS {
                search.read_statement(now).await?;
            }
            // What the lost steps signed may still be on its way.
            let wait = if is_whole { 0 } else { self.client.chain().replay_window() };
            search.read_blocks(now + wait).await?;
        }
        self.is_searched.set(true);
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

impl Search<'_> {
    /// Goes as far as a follower takes it, if there is one.
    async fn read_statement(&mut self, through: Height) -> Result<()> {
        let (run, mut from) = (self.run, Position::start_of(self.next));
        while self.next <= through && !self.wanted.is_empty() {
            let Ok((receipts, next)) = run.client.statement_through(&run.key.address(), from, through).await
            else {
                break;
            };
            let found = receipts.into_iter().filter_map(|it| Some((self.take(&it.transfer.payment)?, it)));
            run.count_as_paid(&Vec::from_iter(found))?;
            (from, self.next) = (next, next.height.min(through + 1));
        }
        Ok(())
    }

    async fn read_blocks(&mut self, through: Height) -> Result<()> {
        let bar =
            progress("Searching the blocks since the last run", (through + 1).saturating_sub(self.next));
        let (run, mut blocks, mut failures) = (self.run, self.run.client.blocks(self.next), 0);
        while self.next <= through && !self.wanted.is_empty() {
            let block = match blocks.next().await {
                Ok(block) => block,
                Err(error) if failures + 1 == ATTEMPTS => {
                    return Err(anyhow!(
                        "cannot search block {} for lines that were paid since the last run: {error}\nName a follower \
                         that keeps it with --api, or add `--restored no` if this journal was never restored from a backup.",
                        self.next
                    ));
                }
                Err(_) => {
                    failures += 1;
                    continue;
                }
            };
            let found =
                block.block().body().transfers().iter().enumerate().filter_map(|(index, transfer)| {
                    Some((
                        self.take(&transfer.payment)?,
                        block.receipt(index).expect("the block has that transfer"),
                    ))
                });
            run.count_as_paid(&Vec::from_iter(found))?;
            (self.next, failures) = (self.next + 1, 0);
            bar.inc(1);
        }
        Ok(())
    }

    fn take(&mut self, payment: &Payment) -> Option<usize> {
        self.wanted.remove(&terms(payment))
    }
}
