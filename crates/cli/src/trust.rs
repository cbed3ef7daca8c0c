//! What a command knows of the committee before it asks anyone: the genesis, the epochs of earlier runs, a file, a trusted hash.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidewater_chain::{Chain, CheckedChanges, EpochsFileError, Hash};
use tidewater_client::Epochs;

use crate::checked;
use crate::files::{self, GenesisFile};
use crate::output::{escaped, quote};

/// The name of the epochs file beside a genesis.
pub(crate) const EPOCHS_FILE: &str = "epochs.bin";

/// Where this program keeps the epochs that it has seen begin.
pub(crate) fn remembered(chain: &Chain) -> Option<PathBuf> {
    Some(checked::state_folder()?.join(format!("{}.epochs", chain.id())))
}

#[derive(clap::Args)]
pub(crate) struct TrustedHash {
    /// The hash of a recent epoch, from someone you trust. Keys that were retired by then can forge nothing later
    #[arg(long = "trusted-hash", value_name = "HASH", env = "TIDEWATER_TRUSTED_HASH")]
    pub(crate) hash: Option<Hash>,
}

#[derive(clap::Args)]
pub(crate) struct Trust {
    /// The changes of committee, as `tidewater epochs` saves them [default: epochs.bin beside the genesis, if it is there]
    #[arg(long, value_name = "FILE", env = "TIDEWATER_EPOCHS")]
    epochs: Option<PathBuf>,
    #[command(flatten)]
    trusted: TrustedHash,
}

impl Trust {
    /// Where the epochs file is, or would be.
    pub(crate) fn file(&self, genesis: &GenesisFile) -> PathBuf {
        self.epochs.clone().unwrap_or_else(|| genesis.path.with_file_name(EPOCHS_FILE))
    }

    /// For a command that can fetch the rest.
    pub(crate) fn online(&self, genesis: &GenesisFile) -> Result<Epochs> {
        let file = self.file(genesis);
        self.open(genesis, (self.epochs.is_some() || file.exists()).then_some(&file))
    }

    /// The same, with these epochs `files`.
    pub(crate) fn open(
        &self,
        genesis: &GenesisFile,
        files: impl IntoIterator<Item: AsRef<Path>>,
    ) -> Result<Epochs> {
        let chain = Arc::new(files::read_chain(&genesis.path)?);
        let epochs = Epochs::new(chain.clone()).trusting(self.trusted.hash);
        // With no home, no file can be made at the empty path either, so a rival is marked in the temporary folder.
        let epochs = epochs.remembered_in(remembered(&chain).unwrap_or_default()).map_err(escaped)?;
        checked::with_changes(&chain, |checked| {
            files.into_iter().try_for_each(|path| read_sparing(&epochs, path.as_ref(), checked))
        })?;
        Ok(epochs)
    }

    /// For a command that asks nobody.
    pub(crate) fn offline(&self, genesis: &GenesisFile) -> Result<Arc<Chain>> {
        let epochs = self.online(genesis)?;
        ensure!(
            epochs.unreached().is_none(),
            "no known epoch has the trusted hash: {} is missing, behind or forged. Fetch it with `tidewater epochs`",
            self.file(genesis).display()
        );
        Ok(epochs.chain().clone())
    }

    /// The options, for a command that is printed to be pasted into a shell.
    pub(crate) fn to_paste(&self) -> String {
        let file = self.epochs.iter().map(|path| format!(" --epochs {}", quote(path)));
        file.chain(self.trusted.hash.map(|hash| format!(" --trusted-hash {hash}"))).collect()
    }
}

/// Gives `chain` the `known` epochs up to their last succession, which no file or node can prove.
pub(crate) fn copy_successions(known: &Chain, chain: &Chain) -> Result<()> {
    let last = known.epochs().filter(|it| it.succeeds().is_some()).last().map_or(0, |it| it.number);
    for epoch in known.epochs().filter(|it| (1..=last).contains(&it.number)) {
        chain.add_epoch(epoch.clone())?;
    }
    Ok(())
}

/// Adds the epochs of the file at `path`.
pub(crate) fn read(epochs: &Epochs, path: &Path) -> Result<()> {
    checked::with_changes(epochs.chain(), |checked| read_sparing(epochs, path, checked))
}

fn read_sparing(epochs: &Epochs, path: &Path, checked: &mut CheckedChanges) -> Result<()> {
    match epochs.read_sparing(&files::read_bytes(path)?, checked) {
        // Nothing of it is taken, and a node may have the rest.
        Err(EpochsFileError::Untrusted(_)) => Ok(()),
        outcome => outcome.map_err(escaped).with_context(|| path.display().to_string()),
    }
}
