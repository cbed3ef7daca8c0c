//! The file in which a reader keeps the epochs that it has seen begin. It is an ordinary epochs file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tidewater_chain::{Chain, EpochChangeProof, EpochNumber, EpochsFileError, Height};

/// Why the remembered epochs cannot be used. The file is left as it is.
#[derive(Debug, thiserror::Error)]
pub enum MemoryError {
    /// It is there, and cannot be read.
    #[error("cannot read the remembered epochs in {path}: {1}", path = .0.display())]
    Unreadable(PathBuf, io::Error),
    /// It is damaged, or contradicts what the chain knows.
    #[error("the remembered epochs in {path} cannot be used: {1}. If you move that file away, they are fetched again", path = .0.display())]
    Invalid(PathBuf, EpochsFileError),
}

#[derive(Debug)]
pub(crate) struct Memory(pub(crate) PathBuf);

impl Memory {
    /// Gives `chain` the epochs, and returns the first height of the last.
    pub(crate) fn recall(&self, chain: &Chain) -> Result<Height, MemoryError> {
        // A folder that is closed to us has never held anything of ours.
        if !self.0.exists() {
            return Ok(0);
        }
        let file = fs::read(&self.0).map_err(|error| MemoryError::Unreadable(self.0.clone(), error))?;
        let last = chain.reread_epochs(&file).map_err(|error| MemoryError::Invalid(self.0.clone(), error))?;
        Ok(last.first_height)
    }

    /// Writes the epochs up to `last`, unless another process has written as many. A payment must not fail for a full disk, so
    /// neither does this: the next process fetches them again.
    pub(crate) fn keep(&self, chain: &Chain, last: EpochNumber) {
        let _ = replace(&self.0, &chain.epochs_file_of(proofs(chain, last)), |present| {
            chain.parse_epochs(present).is_ok_and(|proofs| proofs.len() >= last as usize)
        });
    }

    /// Keeps both proofs of one change, each as an epochs file.
    pub(crate) fn keep_rival(&self, chain: &Chain, rival: &EpochChangeProof) {
        let theirs = chain.epochs_file_of(proofs(chain, rival.change.epoch - 1).chain([rival]));
        for (extension, file) in [("known", chain.epochs_file()), ("rival", theirs)] {
            let _ = replace(&self.0.with_added_extension(extension), &file, |_| true);
        }
    }
}

fn proofs(chain: &Chain, last: EpochNumber) -> impl Iterator<Item = &EpochChangeProof> {
    chain.epochs().filter_map(|epoch| epoch.proof.as_deref()).take(last as usize)
}

/// Puts `bytes` at `path` in one step, unless what is there `stays`.
fn replace(path: &Path, bytes: &[u8], stays: impl Fn(&[u8]) -> bool) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let lock = File::create(path.with_added_extension("lock"))?;
    lock.try_lock()?;
    if fs::read(path).is_ok_and(|present| stays(&present)) {
        return Ok(());
    }
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)
}
