//! The files of the coded archive, one for each volume. What is in them is the archivist's business, and so are their
//! checksums.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::path::PathBuf;

use tidewater_chain::Hash;

use crate::error::{Context, Result};
use crate::files::{PacedFile, evict_from, if_present, sync_path};
use crate::folder::{Folder, SHARES};
use crate::reads::read_once;
use crate::task::Closing;
use crate::{Rescued, Samples};

/// A year has over a million volumes.
const FILES_PER_FOLDER: u64 = 4096;

/// Reads and writes the files.
pub struct Shares {
    dir: PathBuf,
    chain_id: Hash,
    drafts: BTreeMap<u64, PacedFile>,
}

impl Shares {
    pub(crate) fn of(folder: &Folder) -> Self {
        Self { dir: folder.dir.join(SHARES), chain_id: folder.label.chain_id, drafts: BTreeMap::new() }
    }

    /// Opens the whole blocks that are kept beside the shares.
    pub fn rescued(&self) -> Result<Rescued> {
        Rescued::open(self.dir.join("rescued"), self.chain_id)
    }

    /// Opens the sample of old volumes, each of so many `blocks`.
    pub fn samples(&self, blocks: u64) -> Result<Samples> {
        Samples::open(self.dir.join("sample"), self.chain_id, blocks)
    }

    fn folder(&self, volume: u64) -> PathBuf {
        self.dir.join(format!("{:06}", volume / FILES_PER_FOLDER))
    }

    fn path(&self, volume: u64) -> PathBuf {
        self.folder(volume).join(format!("{volume:09}"))
    }

    /// The size of a volume's file, or 0 if there is none.
    pub fn size(&self, volume: u64) -> Result<u64> {
        let path = self.path(volume);
        Ok(if_present(path.metadata()).context("read", &path)?.map_or(0, |it| it.len()))
    }

    /// So many bytes of a volume's file, or fewer if it ends first.
    pub fn read(&self, volume: u64, offset: u64, length: usize) -> Result<Vec<u8>> {
        let path = self.path(volume);
        File::open(&path).and_then(|file| read_once(&file, offset, length)?.or_fail()).context("read", &path)
    }

    /// Has the kernel forget a volume's file, if there is one, so that it is next read from the disk.
    pub fn evict(&self, volume: u64) -> Result<()> {
        let path = self.path(volume);
        if_present(File::open(&path).and_then(|file| evict_from(&file, 0))).map(drop).context("read", &path)
    }

    /// Adds to the draft of a volume's file. The caller sets the pace.
    pub fn append(&mut self, volume: u64, bytes: &[u8]) -> Result<()> {
        let draft = match self.drafts.entry(volume) {
            Entry::Occupied(draft) => draft.into_mut(),
            Entry::Vacant(free) => {
                free.insert(PacedFile::create(&self.dir, &volume.to_string(), Closing::begun())?)
            }
        };
        draft.append(bytes)
    }

    /// Forgets a draft.
    pub fn discard(&mut self, volume: u64) -> Result<()> {
        self.drafts.remove(&volume).map_or(Ok(()), PacedFile::discard)
    }

    /// Makes a draft durable, and only then puts it in the place of the volume's file.
    pub fn publish(&mut self, volume: u64) -> Result<()> {
        let folder = self.folder(volume);
        fs::create_dir_all(&folder).context("create", &folder)?;
        sync_path(&self.dir)?;
        self.drafts.remove(&volume).map_or(Ok(()), |draft| draft.finish(&self.path(volume)))
    }
}

impl std::fmt::Debug for Shares {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Shares").field("dir", &self.dir).finish_non_exhaustive()
    }
}
