//! What the disk knows of the attempts at one payment. Any number of runs may share it, and each may die at any moment.
//!
//! Two rules keep a payment from being made twice. A transfer is sent only after it has been seen, synced, in the pending
//! file, with no receipt beside it. And that file goes only once its own transfer is proven to have expired, or a receipt is
//! there.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_chain::Transfer;

use crate::files;

/// The two files of one payment.
pub(crate) struct Attempts {
    pub(crate) receipt: PathBuf,
    /// Where a transfer waits for that receipt. No two receipts share one, or a payment could be finished with another's
    /// transfer.
    pub(crate) pending: PathBuf,
}

impl Attempts {
    pub(crate) fn at(receipt: PathBuf) -> Self {
        let pending = match receipt.extension().is_some_and(|it| it == "json") {
            true => receipt.with_extension("pending.json"),
            false => receipt.with_added_extension("pending"),
        };
        Self { receipt, pending }
    }

    /// Whether a transfer waits. It is an error if there is a receipt, or if either is in doubt.
    pub(crate) fn is_one_pending(&self) -> Result<bool> {
        // In this order, for a run that is paid makes its receipt and then removes its transfer.
        let is_pending = is_there(&self.pending)?;
        self.refuse_paid().map(|()| is_pending)
    }

    /// Makes `transfer` the one that waits, unless another does. Only if it says so may the transfer be sent.
    pub(crate) fn claim(&self, transfer: &Transfer) -> Result<bool> {
        if !self.is_one_pending()? {
            files::create_json(&self.pending, transfer)?;
        } else if files::read_json::<Transfer>(&self.pending, "a signed transfer")?.payment
            == transfer.payment
        {
            // Its writer may have died before the sync, and a power cut must not take the only trace of what we send.
            files::sync(&self.pending).with_context(|| format!("cannot sync {}", self.pending.display()))?;
        } else {
            return Ok(false);
        }
        // Another run may have gone all the way since we looked.
        if is_there(&self.receipt)? {
            self.release(transfer);
        }
        self.refuse_paid().map(|()| true)
    }

    /// Removes the pending file if it holds `transfer`: a quicker run may have put the next attempt there. A file that
    /// stays costs only a refusal.
    pub(crate) fn release(&self, transfer: &Transfer) {
        let remove = || -> Result<()> {
            let file = File::options().read(true).write(true).open(&self.pending)?;
            // Whoever removes a file holds its lock, so if the name is still this file's, it stays so.
            file.lock()?;
            let (locked, named) = (file.metadata()?, fs::metadata(&self.pending)?);
            let held: Transfer = serde_json::from_reader(io::BufReader::new(&file))?;
            if (locked.dev(), locked.ino()) == (named.dev(), named.ino()) && held.payment == transfer.payment
            {
                fs::remove_file(&self.pending)?;
            }
            Ok(())
        };
        let _ = remove();
    }

    fn refuse_paid(&self) -> Result<()> {
        ensure!(
            !is_there(&self.receipt)?,
            "{} exists, so nothing was sent now; it may be this payment's receipt, so look at it before you name a \
             new file with --receipt",
            self.receipt.display()
        );
        Ok(())
    }
}

/// A file is absent only if its folder says so. A folder that is itself missing may be on a disk that is not mounted.
fn is_there(path: &Path) -> Result<bool> {
    let found = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            fs::metadata(files::folder_of(path)).map(|_| false)
        }
        found => found.map(|_| true),
    };
    found.with_context(|| {
        format!(
            "cannot look for {}, so nothing was sent now, and an earlier attempt may have paid",
            path.display()
        )
    })
}
