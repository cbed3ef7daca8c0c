//! Fetching the epochs file.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidewater_chain::Epoch;
use tidewater_client::Client;

use crate::connection::Connection;
use crate::files;
use crate::output::{Output, escaped};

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
        let client = Client::with_epochs(trust.open(&genesis, known)?.into(), api.endpoints);
        client.sync_epochs().await?;
        // A chain that stands still has its epochs all the same.
        let (height, chain) = (client.height().await.ok(), client.chain());

        let bytes = chain.epochs_file();
        // Signatures that a trusted hash has spared us must hold for whoever gets the file.
        chain.at_genesis().read_epochs(&bytes, None).map_err(escaped)?;
        files::replace(&path, &bytes)
            .with_context(|| format!("cannot write {}; name another with --out", path.display()))?;

        let present = height.map(|height| chain.epoch_at_height(height));
        let mut lines = vec!["epoch  first height  validators  hash".to_owned()];
        lines.extend(chain.epochs().map(row));
        lines.push(format!("Verified, and saved in {}.", path.display()));
        lines.extend(
            present.map(|it| {
                format!("The chain is in epoch {}. Its hash serves as a --trusted-hash.", it.number)
            }),
        );
        let data = json!({ "epochs": Vec::from_iter(chain.epochs().map(entry)), "file": path.display().to_string(),
            "epoch": present.map(|it| it.number), "trusted_hash": present.map(|it| it.hash) });
        out.show(&lines.join("\n"), &data)
    }
}

fn row(Epoch { number, first_height, committee, hash, .. }: &Epoch) -> String {
    format!("{number:>5}  {first_height:>12}  {:>10}  {hash}", committee.ids().count())
}

fn entry(Epoch { number, first_height, committee, hash, parameters, .. }: &Epoch) -> Value {
    json!({ "epoch": number, "first_height": first_height, "hash": hash, "validators": committee.ids().count(),
        "total_stake": committee.total(), "protocol": parameters.protocol, "block_transfers": parameters.block_transfers })
}
