//! The file that holds a certified snapshot, for peers, and for a start without checkpoints. No start needs it, so
//! it may be lost, damaged or of any age.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::PathBuf;

use crate::error::{Context, Result};
use crate::files::{PacedFile, if_present};
use crate::task::Closing;

const NAME: &str = "snapshot";

/// Where that file lies.
pub struct SnapshotFile {
    pub(crate) dir: PathBuf,
}

impl SnapshotFile {
    /// Replaces the file with these `pieces`. It stays as it was if that fails, or is not `wanted` to the end.
    pub fn replace(&self, pieces: impl Iterator<Item = Vec<u8>>, wanted: impl Fn() -> bool) -> Result<()> {
        let mut file = PacedFile::create(&self.dir, NAME, Closing::default())?;
        for piece in pieces {
            let written = file.append(&piece);
            if written.is_err() || !wanted() {
                return written.and(file.discard());
            }
        }
        file.finish(&self.dir.join(NAME))
    }

    /// Its bytes, if there is one.
    pub fn open(&self) -> Result<Option<impl Read + use<>>> {
        let path = self.dir.join(NAME);
        Ok(if_present(File::open(&path)).context("open", &path)?.map(BufReader::new))
    }
}
