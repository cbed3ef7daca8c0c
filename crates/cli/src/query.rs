//! Asking the chain.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_chain::{Address, TransferId};
use tidewater_client::Error;

use crate::attempt::Attempts;
use crate::connection::Connection;
use crate::failure::Failure;
use crate::files;
use crate::money::shown;
use crate::output::{Output, spinner};
use crate::transfer::{default_receipt_path, show_receipt};

const NOT_CURRENT: &str = "no current balance (--min-height 0 takes an old one)";

/// Print an account's balance, on a validator's word unless it is to be proven
///
/// The node must first confirm with its peers that it is up to date, so the balance reflects every earlier receipt.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater balance $(tidewater address alice.key) --genesis devnet/genesis.json"
)]
pub(crate) struct Balance {
    /// The account
    address: Address,
    // Off by default. It makes a balance as hard to forge as a receipt; what the check costs was not measured. It is off
    // because the answer can take a minute. Turn it on when you do not trust the node. See journal/snapshots.md.
    /// Wait up to a minute for the next certified snapshot, and check its proof. With --min-height 0, take the last at once
    #[arg(long)]
    proven: bool,
    // Off by default. It saves a round among the validators, and works while they cannot be reached. It is off because the
    // balance may be old. Turn it on when you know the height that matters. See journal/clients-never-go-back.md.
    /// Take any balance as of this height or later, even from a node that cannot confirm that it is up to date
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl Balance {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let client = self.connection.client()?;
        if self.proven {
            let spinner = spinner("Waiting for a snapshot that proves the balance");
            let (balance, proof) = match self.min_height {
                Some(least) => client.proven_balance_since(&self.address, least, None).await?,
                None => client.proven_balance(&self.address).await.context(NOT_CURRENT)?,
            };
            drop(spinner);
            let (address, height) = (self.address, proof.snapshot.height());
            ensure!(
                Some(height) >= self.min_height,
                "the latest snapshot is of height {height}; ask again in a minute"
            );
            let answer = json!({ "address": address, "balance": balance.to_string(), "height": height, "proof": proof });
            return out.show(
                &format!("{} at height {height}, proven", shown(balance, client.chain().currency())),
                &answer,
            );
        }
        let account = match self.min_height {
            Some(height) => client.balance_since(&self.address, height).await?,
            None => client.balance(&self.address).await.context(NOT_CURRENT)?,
        };
        let frozen = if account.frozen { ", frozen" } else { "" };
        out.show(
            &format!(
                "{} at height {}{frozen}",
                shown(account.balance, client.chain().currency()),
                account.height
            ),
            &json!(account),
        )
    }
}

/// Fetch, check and save the receipt of a transfer, however old
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater receipt TRANSFER_ID --receipt paid.json")]
pub(crate) struct FetchReceipt {
    /// The transfer's id
    id: TransferId,
    /// The transfer's last height. Validators need it for one that is older than the blocks they keep whole
    #[arg(long, value_name = "HEIGHT")]
    expires: Option<u64>,
    /// Where to save the receipt [default: receipt-ID.json]
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl FetchReceipt {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let client = self.connection.client()?;
        let receipt = client.receipt(&self.id, self.expires).await?.context(
            "no validator that was asked has this transfer in a final block; check the id, or ask again later",
        )?;
        let attempts = Attempts::at(self.receipt.unwrap_or_else(|| default_receipt_path(&self.id)));
        if attempts.is_displaced_by(&receipt.transfer) {
            let advice = format!(
                "this is not the receipt of {}, which `submit` will clear away",
                attempts.pending.display()
            );
            return Err(Failure::Duplicate(Error::Duplicate(receipt.into()))).context(advice);
        }
        files::create_json(&attempts.receipt, &receipt)?;
        show_receipt(out, client.chain(), &receipt, &attempts.receipt, None)
    }
}
