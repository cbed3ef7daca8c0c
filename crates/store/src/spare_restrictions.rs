//! A second copy of the restrictions, beside the log. A fence makes up for votes that damage hides, but not for these.
//!
//! It is written before the log, so it has all that was ever acknowledged. Only the log shows a backup to be old.

use std::fs::File;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::Restrictions;

use crate::error::{Context, Result};
use crate::files::{PacedFile, if_present};
use crate::folder::Folder;
use crate::seal::{CHECKSUM_BYTES, checksum, encode, seal, unseal};
use crate::segments::Position;
use crate::task::Closing;

const NAME: &str = "spare-restrictions";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spare {
    /// Where the log ended. What that has from here on is no older.
    pub(crate) end: Position,
    pub(crate) restrictions: Restrictions,
}

/// What a start finds in its place.
pub(crate) enum Stored {
    Sound(Spare),
    /// As for a key that has never been restricted.
    Missing,
    /// Or it cannot be read.
    Damaged,
}

/// Not the salt, so that it outlasts the label.
fn seed(folder: &Folder) -> u64 {
    checksum(0, &folder.label.chain_id.0)
}

impl Spare {
    pub(crate) fn path(folder: &Folder) -> PathBuf {
        folder.dir.join(NAME)
    }

    pub(crate) fn read(folder: &Folder) -> Result<Stored> {
        let path = Self::path(folder);
        let Some(file) = if_present(File::open(&path)).context("open", &path)? else {
            return Ok(Stored::Missing);
        };
        let whole = file.metadata().and_then(|it| folder.reads.read(&file, 0, it.len() as usize));
        let bytes = whole.context("read", &path)?.if_read();
        Ok(bytes.and_then(|it| unseal(seed(folder), &it)).map_or(Stored::Damaged, Stored::Sound))
    }

    pub(crate) fn write(&self, folder: &Folder) -> Result<()> {
        let mut file = PacedFile::create(&folder.dir, NAME, Closing::begun())?;
        file.append(&seal(seed(folder), self, encode(self).len() + CHECKSUM_BYTES))?;
        file.finish(&Self::path(folder))
    }
}
