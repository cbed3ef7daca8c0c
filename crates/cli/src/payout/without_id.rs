//! A payout that release 0.2.0 began signs as any other sender does, so only the user knows whose an equal payment is.

use anyhow::{Result, bail, ensure};
use tidewater_chain::Receipt;

use super::{Run, is_free, lacks_receipt, notes};
use crate::dates::date;
use crate::output::note;

/// Whether a journal was restored from a backup, or lost.
#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Restored {
    /// Count the lines that are found on the chain as paid
    Yes,
    /// Pay them once more
    No,
}

impl Run {
    /// Whether any equal payment may be the one that the row at `place` stands for.
    pub(super) fn is_unmarked(&self, place: usize) -> bool {
        self.plan.id().is_none() && is_free(&self.journal.borrow().states()[place])
    }

    /// Deals with what has happened since the journal's last step.
    pub(super) async fn resume_without_id(&self) -> Result<()> {
        if self.places(is_free).is_empty() {
            return Ok(());
        }
        if self.restored == Some(Restored::No) {
            let now = self.client.current_height().await?;
            if let Some((place, height)) = self.find_own_reference(now).await? {
                bail!(
                    "line {}: a run of this very journal paid it at height {height}, so the journal has lost steps.\nTo \
                     finish that payout, give `--restored yes` instead. To pay the file once more, use a new id and journal.",
                    self.rows[place].line
                );
            }
            self.journal.borrow_mut().disown(now);
            self.searched.set(self.searched.get().max(now));
            return Ok(());
        }
        self.catch_up().await
    }

    /// Fails if another journal may have paid the rows without a receipt, be they signed or not.
    pub(super) fn check_not_superseded(&self) -> Result<()> {
        if self.plan.id().is_some()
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

    /// Fails unless the user has said that this equal payment pays the row at `place`.
    pub(super) fn check_owner(&self, place: usize, receipt: &Receipt) -> Result<()> {
        let (height, dated) = (receipt.block.header.height, date(receipt.block.header.time.unix_ms));
        ensure!(
            self.restored == Some(Restored::Yes),
            "line {}: this account made the same payment at height {height}, dated {dated}, in transfer {}, and the \
             journal has no record of it.\nIf the journal was restored from a backup, or its lines were paid in another \
             way, add `--restored yes` to count such lines as paid. If they are to be paid once more, add `--restored no`.",
            self.rows[place].line,
            receipt.transfer.id(&self.client.chain().id())
        );
        // A machine that went back may hold the note of an earlier payout of these lines, which looks the same.
        if !self.has_warned.replace(true) {
            note(&format!(
                "warning: lines count as paid by transfers from height {height} on, dated {dated}. If you began this \
                 payout after that, they are an earlier payout's: pay the file under a new id and journal"
            ));
        }
        Ok(())
    }
}
