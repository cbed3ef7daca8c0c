//! Fetching the epochs file.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidewater_chain::Epoch;
use tidewater_client::{Client, Epochs};
use tidewater_lock::Locked;

use crate::connection::Connection;
use crate::output::{Output, escaped};
use crate::{files, trust};

/// Fetch and check the changes of committee, list them, and save them for checking receipts offline
///
/// Commands that ask a node fetch these by themselves. The file proves itself from the genesis, so anyone may pass it on.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater epochs && tidewater verify paid.json --not-before 52000")]
pub(crate) struct FetchEpochs {
    /// The file to create or extend [default: that of --epochs]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl FetchEpochs {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let Connection { genesis, trust, api } = self.connection;
        let path = self.out.unwrap_or_else(|| trust.file(&genesis));
        let known = [trust.file(&genesis), path.clone()].into_iter().filter(|it| it.exists());
        let epochs = Arc::new(trust.open(&genesis, known)?);
        let client = Client::with_epochs(epochs.clone(), api.endpoints);
        client.sync_epochs().await?;
        // A chain that stands still has its epochs all the same.
        let (height, chain) = (client.current_height().await.ok(), client.chain());
        if let Some(rival) = epochs.rival() {
            return Err(tidewater_chain::EpochError::Rival(rival.change.epoch).into());
        }

        save(&epochs, &path, &trust.file(&genesis))?;

        let present = height.map(|height| chain.epoch_at_height(height));
        let mut lines = vec!["epoch  first height  validators  hash".to_owned()];
        lines.extend(chain.epochs().map(row));
        lines.push(format!("Verified, and saved in {}.", path.display()));
        lines.extend(
            present.map(|it| {
                format!("The chain is in epoch {}. Its hash serves as a --trusted-hash.", it.number)
            }),
        );
        lines.extend(
            present.is_none().then(|| "No node has caught up, so later epochs may be missing.".to_owned()),
        );
        let data = json!({ "epochs": Vec::from_iter(chain.epochs().map(entry)), "file": path.display().to_string(),
            "epoch": present.map(|it| it.number), "trusted_hash": present.map(|it| it.hash) });
        out.show(&lines.join("\n"), &data)
    }
}

/// Extends the file at `path`, which another run may have done meanwhile. `source` is the file of `--epochs`.
pub(crate) fn save(epochs: &Epochs, path: &Path, source: &Path) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let lock = path.with_added_extension("lock");
    // It may be another user's.
    let lock = File::create(&lock)
        .or_else(|error| File::open(&lock).map_err(|_| error))
        .with_context(cannot_write)?;
    let _lock = Locked::wait(lock).with_context(cannot_write)?;
    if path.exists() {
        trust::read(epochs, path)?;
    }
    let (chain, bytes) = (epochs.chain(), epochs.chain().epochs_file());
    // Signatures that a trusted hash or an earlier run has spared us must hold for whoever gets the file.
    let recheck = |checked: &mut _| chain.at_genesis().read_own_epochs(&bytes, checked);
    crate::checked::with_changes(chain, recheck).map_err(escaped).with_context(|| {
        let spared =
            BTreeSet::from_iter(trust::remembered(chain).into_iter().chain([source.into(), path.into()]));
        let names = Vec::from_iter(spared.iter().filter(|it| it.exists()).map(|it| it.display().to_string()));
        format!("{} is damaged. If you move it away, the epochs are fetched again", names.join(" or "))
    })?;
    files::replace(path, &bytes).with_context(cannot_write)
}

fn row(Epoch { number, first_height, committee, hash, .. }: &Epoch) -> String {
    format!("{number:>5}  {first_height:>12}  {:>10}  {hash}", committee.ids().count())
}

fn entry(Epoch { number, first_height, committee, hash, rules, .. }: &Epoch) -> Value {
    json!({ "epoch": number, "first_height": first_height, "hash": hash, "validators": committee.ids().count(),
        "total_stake": committee.total(), "protocol": rules.protocol, "block_transfers": rules.block_transfers })
}

#[test]
fn a_run_that_knows_fewer_epochs_does_not_shrink_the_file() {
    use tidewater_chain::{Change, Parameter, testing::TestChain};

    let (folder, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
    let (path, behind) = (folder.path().join("epochs.bin"), Epochs::new(test.chain.at_genesis().into()));
    test.change(vec![Change::Set(Parameter::Protocol(2))]);
    save(&Epochs::new(test.chain.clone()), &path, &path).unwrap();
    save(&behind, &path, &path).unwrap();
    assert_eq!(std::fs::read(path).unwrap(), test.chain.epochs_file());
}

#[test]
fn the_file_is_saved_in_a_folder_that_a_devnet_has_locked() {
    let (folder, test) = (tempfile::tempdir().unwrap(), tidewater_chain::testing::TestChain::new(&[1]));
    let (devnet, path) = (File::open(folder.path()).unwrap(), folder.path().join("epochs.bin"));
    let _devnet = Locked::wait(devnet).unwrap();
    // Like another user's file, this cannot be opened for writing.
    std::fs::create_dir(path.with_added_extension("lock")).unwrap();
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || done.send(save(&Epochs::new(test.chain.at_genesis().into()), &path, &path)));
    outcome.recv_timeout(std::time::Duration::from_secs(60)).unwrap().unwrap();
}
