//! The data folder: its lock, its label, and where everything lies.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::Hash;

use crate::error::{Context, Error, Result};
use crate::files::{PacedFile, if_present, list, open_or_create, remove_drafts, sync_path};
use crate::seal::{seal, unseal};
use crate::task::Closing;

const LABEL: &str = "label";
pub(crate) const LOG: &str = "log";
pub(crate) const IDS: &str = "ids";
pub(crate) const CHECKPOINTS: &str = "checkpoints";

/// Seeds the label's checksum, so a change of format shows as a label that cannot be read.
pub(crate) const FORMAT_VERSION: u64 = 1;

/// Nothing can be read without the label, so it is there twice, each copy in a disk block of its own.
const LABEL_COPY_BYTES: usize = 4096;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Label {
    pub(crate) chain_id: Hash,
    /// Seeds every other checksum, and the keys of the id index.
    pub(crate) salt: u64,
}

impl Label {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        bytes.chunks(LABEL_COPY_BYTES).find_map(|copy| unseal(FORMAT_VERSION, copy))
    }

    fn encode(&self) -> Vec<u8> {
        seal(FORMAT_VERSION, self, LABEL_COPY_BYTES).repeat(2)
    }
}

/// The chain that the folder `dir` holds, if any.
pub fn chain_id(dir: impl AsRef<Path>) -> Option<Hash> {
    Some(Label::decode(&fs::read(dir.as_ref().join(LABEL)).ok()?)?.chain_id)
}

/// A folder that is ours until this is dropped.
pub(crate) struct Folder {
    pub(crate) dir: PathBuf,
    pub(crate) label: Label,
    lock: File,
}

impl Folder {
    /// Locks `dir`, making and labelling it if need be.
    pub(crate) fn claim(dir: &Path, chain_id: Hash) -> Result<Self> {
        let is_new = !dir.exists();
        fs::create_dir_all(dir).context("create", dir)?;
        let lock = open_or_create(&dir.join("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::InUse(dir.to_owned())),
            other => other.map_err(Into::into).context("lock", dir)?,
        }
        for part in [LOG, IDS, CHECKPOINTS].map(|name| dir.join(name)) {
            fs::create_dir_all(&part).context("create", &part)?;
            remove_drafts(&part)?;
        }
        let folder = Self { dir: dir.to_owned(), label: ensure_label(dir, chain_id)?, lock };
        if is_new {
            sync_path(&dir.join(".."))?;
        }
        Ok(folder)
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Closing would not be enough while a child process, forked by another thread, shares the descriptor.
        let _ = self.lock.unlock();
    }
}

pub(crate) fn has_log(dir: &Path) -> Result<bool> {
    Ok(!list(&dir.join(LOG), |_| Some(()))?.is_empty())
}

fn ensure_label(dir: &Path, expected: Hash) -> Result<Label> {
    let path = dir.join(LABEL);
    let stored = if_present(fs::read(&path)).context("read", &path)?.unwrap_or_default();
    let label = match Label::decode(&stored) {
        Some(label) if label.chain_id == expected => label,
        Some(label) => {
            return Err(Error::OtherChain { dir: dir.to_owned(), found: label.chain_id, expected });
        }
        None => {
            if has_log(dir)? {
                set_aside(dir)?;
            }
            Label { chain_id: expected, salt: RandomState::new().hash_one(expected) }
        }
    };
    if stored != label.encode() {
        let mut file = PacedFile::create(dir, LABEL, Closing::default())?;
        file.append(&label.encode())?;
        file.finish(&path)?;
    }
    Ok(label)
}

/// Without its label nothing in the folder can be read, so the validator starts as from an empty disk. The files are
/// kept, in case they are another chain's or another version's.
fn set_aside(dir: &Path) -> Result<()> {
    let free = (1..).map(|number| dir.join(format!("unreadable-{number}"))).find(|path| !path.exists());
    let aside = free.expect("only so many folders exist");
    tracing::warn!(moved_to = %aside.display(), "the data folder cannot be read; the chain is fetched again");
    fs::create_dir(&aside).context("create", &aside)?;
    // The log goes last: for as long as it is here, a crash leads back to this place.
    for name in [CHECKPOINTS, IDS, LOG] {
        let part = dir.join(name);
        fs::rename(&part, aside.join(name)).context("move", &part)?;
        fs::create_dir(&part).context("create", &part)?;
    }
    sync_path(dir)
}
