//! An account's consent to become the issuer.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_chain::Issuer;

use crate::connection::Connection;
use crate::keys;
use crate::output::print;

/// Print an account's consent to become the issuer, for `tidewater propose --issuer`
///
/// It holds until the next proposal is enacted. All that an issuer is paid is burned.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater consent --key bank.key > consent.json")]
pub(crate) struct Consent {
    /// The account's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Consent although the account holds money, which can then never be spent
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Consent {
    pub(crate) async fn run(self) -> Result<()> {
        let (key, client) = (keys::account_key(&self.key)?, self.connection.client()?);
        let balance = client.balance(&key.address()).await?.balance;
        ensure!(
            balance == 0 || self.force,
            "the account holds {balance}, which an issuer can never spend; empty it with `tidewater transfer --all`, or add --force"
        );
        client.sync_epochs().await?;
        let chain = client.chain();
        print(&serde_json::to_string_pretty(&Issuer::consenting(
            &chain.id(),
            &chain.latest_epoch().hash,
            &key,
        ))?)
    }
}
