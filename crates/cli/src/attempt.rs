//! What the disk knows of the attempts at one payment. Any number of runs may share it, and each may die at any moment.
//!
//! Two rules keep a payment from being made twice. A transfer is sent only after it has been seen, synced, in the pending
//! file, with no receipt beside it. And that file goes only once its own transfer is proven never to take effect, or a receipt
//! is there. An equal payment with another signature is another transfer.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_chain::Transfer;
use tidewater_lock::Locked;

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

    /// Whether the transfer that waits has the payment of `taken` and another signature, so that it never takes effect.
    pub(crate) fn is_displaced_by(&self, taken: &Transfer) -> bool {
        let pending = files::read_json::<Transfer>(&self.pending, "a signed transfer");
        pending.is_ok_and(|it| it.payment == taken.payment && !taken.stands_for(&it))
    }

    /// Makes `transfer` the one that waits, unless another does. Only if it says so may the transfer be sent.
    pub(crate) fn claim(&self, transfer: &Transfer) -> Result<bool> {
        if !self.is_one_pending()? {
            match files::create_json(&self.pending, transfer) {
                // Another run was quicker. The advice to choose another path would have the payment made twice.
                Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::AlreadyExists) => {
                    return Ok(false);
                }
                created => created?,
            }
        } else if files::read_json::<Transfer>(&self.pending, "a signed transfer")? == *transfer {
            // Its writer may have died before the sync, and a power cut must not take the only trace of what we send.
            files::sync(&self.pending).with_context(|| format!("cannot sync {}", self.pending.display()))?;
        } else {
            return Ok(false);
        }
        // Another run may have gone all the way since we looked.
        if is_there(&self.receipt)? {
            drop(self.release(transfer));
        }
        self.refuse_paid().map(|()| true)
    }

    /// Removes the pending file if it holds `transfer`: a quicker run may have put the next attempt there.
    pub(crate) fn release(&self, transfer: &Transfer) -> Result<()> {
        let remove = || -> Result<()> {
            // Some file systems lock only what is open for writing, but the file may be another user's.
            let file = File::options().read(true).write(true).open(&self.pending);
            let file = file.or_else(|_| File::open(&self.pending))?;
            // Whoever removes a file holds its lock, so if the name is still this file's, it stays so.
            let file = Locked::wait(file)?;
            let (locked, named) = (file.metadata()?, fs::metadata(&self.pending)?);
            let held: Transfer = serde_json::from_str(&files::decode(&*file)?)?;
            if (locked.dev(), locked.ino()) == (named.dev(), named.ino()) && held == *transfer {
                fs::remove_file(&self.pending)?;
            }
            Ok(())
        };
        match remove() {
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::NotFound) => Ok(()),
            outcome => outcome.with_context(|| format!("cannot remove {}", self.pending.display())),
        }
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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::symlink;
    use std::sync::Barrier;
    use std::thread;

    use tempfile::TempDir;
    use tidewater_chain::testing::TestChain;

    use super::*;

    fn payment() -> (TempDir, Attempts) {
        let folder = tempfile::tempdir().unwrap();
        let attempts = Attempts::at(folder.path().join("paid.json"));
        (folder, attempts)
    }

    fn transfers<const N: usize>() -> [Transfer; N] {
        let chain = TestChain::new(&[1]);
        std::array::from_fn(|it| chain.transfer(0, 1, 1, it as u128, 9))
    }

    #[test]
    fn a_file_that_is_replaced_while_we_wait_for_its_lock_stays() {
        let ((_folder, attempts), [old, new]) = (payment(), transfers());
        assert!(attempts.claim(&old).unwrap());
        let quicker = File::open(&attempts.pending).unwrap();
        let quicker = Locked::wait(quicker).unwrap();
        let file = fs::canonicalize(&attempts.pending).unwrap();
        let times_open = || {
            let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
            descriptors.filter(|it| fs::read_link(it.path()).is_ok_and(|it| it == file)).count()
        };
        thread::scope(|scope| {
            let slower = scope.spawn(|| attempts.release(&old).unwrap());
            while times_open() < 2 && !slower.is_finished() {
                thread::yield_now();
            }
            // This can only miss a fault, and never invent one.
            thread::sleep(std::time::Duration::from_millis(100));
            assert!(!slower.is_finished(), "it did not wait for the lock");
            fs::remove_file(&attempts.pending).unwrap();
            assert!(attempts.claim(&new).unwrap());
            drop(quicker);
        });
        assert!(attempts.pending.exists());
    }

    #[test]
    fn an_equal_payment_with_another_signature_neither_shares_nor_removes_a_pending_file() {
        let ((_folder, attempts), [first]) = (payment(), transfers());
        let second = Transfer { signature: tidewater_chain::Signature([1; 64]), ..first };
        assert!(attempts.claim(&first).unwrap());
        assert!(!attempts.claim(&second).unwrap());
        attempts.release(&second).unwrap();
        assert!(attempts.pending.exists());
    }

    #[test]
    fn a_transfer_that_cannot_be_synced_is_not_sent() {
        let ((_folder, attempts), [transfer]) = (payment(), transfers());
        // A pipe can be read, and not synced.
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(&serde_json::to_vec(&transfer).unwrap()).unwrap();
        drop(writer);
        symlink(format!("/proc/self/fd/{}", reader.as_raw_fd()), &attempts.pending).unwrap();
        assert!(attempts.claim(&transfer).unwrap_err().to_string().contains("cannot sync"));
    }

    #[test]
    fn a_run_that_is_paid_between_the_two_looks_is_not_missed() {
        for _ in 0..100 {
            let ((_folder, attempts), looking) = (payment(), Barrier::new(2));
            File::create(&attempts.pending).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| {
                    looking.wait();
                    // The receipt comes and the transfer goes, with no time between.
                    fs::rename(&attempts.pending, &attempts.receipt).unwrap();
                });
                looking.wait();
                while let Ok(is_pending) = attempts.is_one_pending() {
                    assert!(is_pending, "it saw neither file");
                }
            });
        }
    }

    #[test]
    fn of_runs_that_begin_at_once_one_sends_and_none_is_told_to_use_another_name() {
        let transfers: [_; 4] = transfers();
        for _ in 0..20 {
            let ((_folder, attempts), ready) = (payment(), Barrier::new(transfers.len()));
            let claim = |transfer| {
                ready.wait();
                attempts.claim(transfer).map_err(|error| format!("{error:#}"))
            };
            let claims = thread::scope(|scope| {
                transfers.each_ref().map(|it| scope.spawn(move || claim(it))).map(|run| run.join().unwrap())
            });
            assert_eq!(claims.iter().filter(|it| **it == Ok(true)).count(), 1, "{claims:?}");
            assert!(!format!("{claims:?}").contains("another path"), "{claims:?}");
        }
    }
}
