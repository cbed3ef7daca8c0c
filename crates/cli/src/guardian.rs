//! The guardian's commands.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tidewater_chain::{Address, Payment};
use tidewater_client::{Client, message_to_sign};

use crate::failure::Failure;
use crate::output::{Output, print};
use crate::signals::interruption;
use crate::transfer::{Delivery, once_caught_up};
use crate::{files, keys};

#[derive(clap::Args)]
pub(crate) struct Order {
    /// The account
    #[arg(value_parser = keys::parse_receiver)]
    account: Address,
    /// The guardian's key file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KEY", required_unless_present = "unsigned")]
    key: Option<PathBuf>,
    /// Send nothing, and print the order with no signature, for `tidewater attach`
    #[arg(long, requires = "from", requires = "message", conflicts_with = "receipt")]
    unsigned: bool,
    /// With --unsigned: the guardian
    #[arg(long, value_name = "ADDRESS", requires = "unsigned")]
    from: Option<Address>,
    /// With --unsigned: a new file for the bytes that the guardian's key must sign, with plain Ed25519
    #[arg(long, value_name = "FILE", requires = "unsigned")]
    message: Option<PathBuf>,
    #[command(flatten)]
    delivery: Delivery,
}

impl Order {
    pub(crate) async fn run(self, out: Output, thaws: bool) -> Result<()> {
        self.delivery.refuse_second_attempt()?;
        let client = self.delivery.client()?;
        if let (Some(guardian), Some(path)) = (self.from, &self.message) {
            let order = self.prepare(out, &client, guardian, thaws).await?;
            files::create(path, &message_to_sign(&client.chain().id(), &order))?;
            return print(&serde_json::to_string(&order)?);
        }
        let key = keys::account_key(self.key.as_deref().expect("it is required without --unsigned"))?;
        let order = client.sign_prepared(&key, self.prepare(out, &client, key.address(), thaws).await?);
        self.delivery.deliver(out, &client, &order, interruption()?, Err).await.map_err(Failure::unfinished)
    }

    async fn prepare(&self, out: Output, client: &Client, sender: Address, thaws: bool) -> Result<Payment> {
        let prepare = async || match thaws {
            true => client.prepare_thaw(sender, self.account).await,
            false => client.prepare_freeze(sender, self.account).await,
        };
        let order =
            once_caught_up(out, Instant::now(), self.delivery.patience(client.chain()), prepare).await?;
        // That has fetched the epochs. The nodes judge whether one of their guardians is still in office.
        let latest = client.chain().latest_epoch().money.guardian;
        let latest =
            latest.context("this chain has no guardian; name one with `tidewater propose --guardian`")?;
        let is_named = client.chain().epochs().any(|it| it.money.guardian == Some(sender));
        ensure!(is_named, "{sender} is not the guardian, which is {latest}");
        Ok(order)
    }
}
