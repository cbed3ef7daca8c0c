//! The file in which a reader keeps the epochs that it has seen begin. It is an ordinary epochs file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tidewater_chain::{Chain, EpochChangeProof, EpochError, EpochNumber, EpochsFileError, Hash, Height};
use tidewater_lock::Locked;

/// Why the remembered epochs cannot be used. The file is left as it is.
#[derive(Debug, thiserror::Error)]
pub enum MemoryError {
    /// It is there, and cannot be read.
    #[error("cannot read the remembered epochs in {path}: {1}", path = .0.display())]
    Unreadable(PathBuf, io::Error),
    /// It is damaged, or contradicts what the chain knows.
    #[error("the remembered epochs in {path} cannot be used: {1}. If you move that file away, they are fetched again", path = .0.display())]
    Invalid(PathBuf, EpochsFileError),
    /// An earlier reader was shown two proven changes to this epoch, and kept the second in this file.
    #[error("{rival}. Once that hash has been accepted, move {path} away", path = .0.display(), rival = EpochError::Rival(*.1))]
    Rival(PathBuf, EpochNumber),
    /// The same, but the second could not be written to this file, or cannot be read.
    #[error("an earlier run was shown two proven changes to one epoch. Ask whoever gave you the genesis for a trusted hash, and then move {path} away", path = .0.display())]
    LostRival(PathBuf),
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
        let invalid = |error| MemoryError::Invalid(self.0.clone(), error);
        // Only a file that is just as it was written is spared a pairing for each change.
        if !fs::read(self.0.with_added_extension("sum")).is_ok_and(|sum| sum == Hash::of(&[&file]).0) {
            chain.read_own_epochs(&file, &mut Default::default()).map_err(invalid)?;
            self.keep_checksum(&file);
        }
        Ok(chain.reread_epochs(&file).map_err(invalid)?.first_height)
    }

    fn keep_checksum(&self, file: &[u8]) {
        let _ = fs::write(self.0.with_added_extension("sum"), Hash::of(&[file]).0);
    }

    /// Where a rival is marked if no file can be made beside the epochs.
    fn spare_mark(&self, chain: &Chain) -> PathBuf {
        let path = std::path::absolute(&self.0).unwrap_or_default();
        let name = Hash::of(&[&chain.id().0, path.as_os_str().as_encoded_bytes()]);
        std::env::temp_dir().join(format!("tidewater-{}.rival", &name.to_string()[..32]))
    }

    /// Whether a rival could be marked.
    pub(crate) fn is_writable(&self, chain: &Chain) -> bool {
        let _ = self.0.parent().map(fs::create_dir_all);
        [self.0.clone(), self.spare_mark(chain)].iter().any(|path| {
            let probe =
                path.with_added_extension(format!("{:x}", u64::from_le_bytes(crate::duplicates::fresh())));
            File::create_new(&probe).and_then(|_| fs::remove_file(&probe)).is_ok()
        })
    }

    /// Otherwise the next process would again believe whichever of the two was seen first.
    pub(crate) fn check_no_rival_after(
        &self,
        chain: &Chain,
        trusted: EpochNumber,
    ) -> Result<(), MemoryError> {
        let (path, spare) = (self.0.with_added_extension("rival"), self.spare_mark(chain));
        // Any user can make a file there.
        if fs::symlink_metadata(&spare).is_ok_and(is_own) {
            return Err(MemoryError::LostRival(spare));
        }
        match fs::read(&path).map_or(0, |file| changes_in(chain, &file)) {
            0 if path.exists() => Err(MemoryError::LostRival(path)),
            number if number > trusted => Err(MemoryError::Rival(path, number)),
            _ => Ok(()),
        }
    }

    /// Writes the epochs up to `last`, unless another process has written as many. A payment must not fail for a full disk, so
    /// neither does this: the next process fetches them again.
    pub(crate) fn keep(&self, chain: &Chain, last: EpochNumber) {
        let file = chain.epochs_file_of(proofs(chain, last));
        if replace(&self.0, &file, |present| changes_in(chain, present) >= last).unwrap_or(false) {
            self.keep_checksum(&file);
        }
    }

    /// Keeps both proofs of one change, each as an epochs file, unless those of as late a change are kept.
    pub(crate) fn keep_rival(&self, chain: &Chain, rival: &EpochChangeProof) {
        let stays = self.check_no_rival_after(chain, rival.change.epoch - 1).is_err();
        let theirs = chain.epochs_file_of(proofs(chain, rival.change.epoch - 1).chain([rival]));
        for (extension, file) in [("known", chain.epochs_file()), ("rival", theirs)] {
            let _ = replace(&self.0.with_added_extension(extension), &file, |_| stays);
        }
        // If that has failed, an empty file stops the next reader too. It takes no room, and no lock.
        let mark = self.0.with_added_extension("rival");
        if File::create_new(&mark).is_err() && !mark.exists() {
            let _ = File::create_new(self.spare_mark(chain));
        }
    }
}

#[cfg(unix)]
fn is_own(file: fs::Metadata) -> bool {
    std::os::unix::fs::MetadataExt::uid(&file) == rustix::process::geteuid().as_raw()
}

/// Each user has a temporary folder of their own.
#[cfg(not(unix))]
fn is_own(_: fs::Metadata) -> bool {
    true
}

fn changes_in(chain: &Chain, file: &[u8]) -> EpochNumber {
    chain.parse_epochs(file).map_or(0, |proofs| proofs.len() as EpochNumber)
}

fn proofs(chain: &Chain, last: EpochNumber) -> impl Iterator<Item = &EpochChangeProof> {
    chain.epochs().filter_map(|epoch| epoch.proof.as_deref()).take(last as usize)
}

/// Puts `bytes` at `path` in one step, unless what is there `stays`. Says whether it did.
fn replace(path: &Path, bytes: &[u8], stays: impl Fn(&[u8]) -> bool) -> io::Result<bool> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let _lock = Locked::try_new(File::create(path.with_added_extension("lock"))?)?;
    if fs::read(path).is_ok_and(|present| stays(&present)) {
        return Ok(false);
    }
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path).map(|()| true)
}
