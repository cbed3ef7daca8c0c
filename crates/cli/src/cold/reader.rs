//! Reading single blocks from cold storage.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use tidewater_api::FinalBlock;
use tidewater_chain::{Chain, FinalityProof, Height};
use tidewater_client::Epochs;

use super::folder::Folder;
use super::volume::{self, Number, Volume};

/// It keeps the last file that it read, or why it could not, so blocks may be asked for in either order.
pub(crate) struct Reader {
    folder: Folder,
    chain: Arc<Chain>,
    last: Mutex<Option<(Number, Result<Volume>)>>,
}

impl Reader {
    /// Adds the folder's changes of committee to `chain`.
    pub(crate) fn open(root: &Path, chain: Arc<Chain>) -> Result<Self> {
        let folder = Folder::open(root, &Epochs::new(chain.clone()))?;
        ensure!(!folder.numbers()?.is_empty(), "{} has no file of blocks; check the path", root.display());
        Ok(Self { folder, chain, last: Mutex::default() })
    }

    /// A whole block that its committee has signed. If that has retired, the caller must tie it to the present.
    pub(crate) fn block(&self, height: Height) -> Result<FinalBlock> {
        self.with_volume(height, |volume| volume.check(height, &self.chain).map(|_| volume.block(height)))
    }

    /// A block's proof, unchecked.
    pub(crate) fn proof(&self, height: Height) -> Result<FinalityProof> {
        self.with_volume(height, |volume| Ok(volume.proof(height)))
    }

    fn with_volume<T>(&self, height: Height, read: impl FnOnce(&Volume) -> Result<T>) -> Result<T> {
        let (number, mut last) = (volume::number_of(height), self.last.lock());
        last.take_if(|it| it.0 != number);
        match &last.get_or_insert_with(|| (number, self.folder.read(number))).1 {
            Ok(volume) => read(volume).with_context(|| self.folder.path(number).display().to_string()),
            Err(failure) => Err(anyhow!("block {height}: {failure:#}")),
        }
    }
}
