//! The folder of cold storage: a file for each volume, which never changes, and the epochs that prove them.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use tidewater_chain::Hash;
use tidewater_client::Epochs;
use tidewater_node::files::{create, unreadable};

use super::volume::{self, Number, Volume};
use crate::{files, trust};

/// So many files share a subfolder, which is three days' worth.
const FILES: u64 = 10_000;

pub(crate) struct Folder {
    root: PathBuf,
    chain_id: Hash,
}

impl Folder {
    /// Adds the folder's changes of committee to `epochs`.
    pub(crate) fn open(root: &Path, epochs: &Epochs) -> Result<Self> {
        fs::read_dir(root).map_err(|error| unreadable(error, root.display(), "check the path"))?;
        let folder = Self { root: root.to_owned(), chain_id: epochs.chain().id() };
        // Any other epochs file of the chain serves as well.
        if folder.epochs_file().exists() {
            trust::read(epochs, &folder.epochs_file()).map_err(|error| {
                anyhow!(
                    "{error:#}. If it is damaged, move that file away, and save another in its place with `tidewater epochs --out`"
                )
            })?;
        }
        Ok(folder)
    }

    pub(super) fn epochs_file(&self) -> PathBuf {
        self.root.join(trust::EPOCHS_FILE)
    }

    pub(super) fn path(&self, number: Number) -> PathBuf {
        self.root.join(format!("{:06}/{:012}.blocks", number / FILES, volume::heights(number).start()))
    }

    /// The volumes that have a file, in order. Files of other names are no part of it.
    pub(super) fn numbers(&self) -> Result<Vec<Number>> {
        let list = |path: &Path| {
            fs::read_dir(path)
                .and_then(|entries| entries.map(|it| Ok(it?.path())).collect::<Result<Vec<_>, _>>())
                .with_context(|| format!("cannot list {}", path.display()))
        };
        let named = |path: &Path| path.file_stem()?.to_str()?.parse::<u64>().ok();
        let mut numbers = Vec::new();
        for subfolder in list(&self.root)?.iter().filter(|it| named(it).is_some() && it.is_dir()) {
            numbers.extend(list(subfolder)?.iter().filter_map(|path| {
                named(path).map(volume::number_of).filter(|&number| self.path(number) == *path)
            }));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(super) fn read(&self, number: Number) -> Result<Volume> {
        let path = self.path(number);
        Volume::read(&path, number, &self.chain_id).with_context(|| path.display().to_string())
    }

    /// The file appears only once it is whole and synced.
    pub(super) fn write(&self, number: Number, bytes: &[u8]) -> Result<()> {
        let path = self.path(number);
        let subfolder = files::folder_of(&path);
        let made = if subfolder.is_dir() {
            Ok(())
        } else {
            fs::create_dir_all(subfolder).and_then(|()| files::sync(subfolder))
        };
        match made.and_then(|()| create(&path, bytes, 0o666)) {
            // Another run has been quicker.
            Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_file() => Ok(()),
            written => written.with_context(|| format!("cannot write {}", path.display())),
        }
    }
}
