//! Asking the chain.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_chain::{Address, TransferId};

use crate::connection::Connection;
use crate::files;
use crate::output::Output;
use crate::transfer::{default_receipt_path, show_receipt};

/// Print an account's balance, on a validator's word
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater balance $(tidewater address alice.key) --genesis devnet/genesis.json"
)]
pub(crate) struct Balance {
    /// The account
    address: Address,
    #[command(flatten)]
    connection: Connection,
}

impl Balance {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let account = self.connection.client()?.balance(&self.address).await?;
        out.show(&format!("{} at height {}", account.balance, account.height), &json!(account))
    }
}

/// Fetch, check and save the receipt of a transfer, however old
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater receipt TRANSFER_ID --receipt paid.json")]
pub(crate) struct FetchReceipt {
    /// The transfer's id
    id: TransferId,
    /// Where to save the receipt [default: receipt-ID.json]
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl FetchReceipt {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let client = self.connection.client()?;
        let receipt = client.receipt(&self.id).await?.context(
            "no validator that was asked has this transfer in a final block; check the id, or ask again later",
        )?;
        let path = self.receipt.unwrap_or_else(|| default_receipt_path(&self.id));
        files::create_json(&path, &receipt)?;
        show_receipt(out, client.chain(), &receipt, &path, None)
    }
}
