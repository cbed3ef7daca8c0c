//! Signing with no network, as on a machine that holds a key and nothing else.

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_chain::{Address, Payment, Reference};

use crate::files::{self, GenesisFile};
use crate::keys;
use crate::output::print;

/// Who pays whom, and how much.
#[derive(clap::Args)]
pub(crate) struct Order {
    /// The sender's key file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KEY")]
    pub(crate) key: PathBuf,
    /// The receiver, which begins with tide1
    #[arg(long, value_name = "ADDRESS", value_parser = keys::parse_receiver)]
    pub(crate) to: Address,
    /// How much, in the smallest unit
    #[arg(long, value_parser = parse_amount)]
    pub(crate) amount: NonZeroU64,
    /// Your own label, such as an invoice's UUID, as 32 hex digits [default: random]
    #[arg(long, value_name = "HEX", value_parser = |text: &str| text.replace('-', "").parse::<Reference>())]
    reference: Option<Reference>,
}

impl Order {
    /// The one given, or a new one at each call.
    pub(crate) fn reference(&self) -> Reference {
        self.reference.unwrap_or_else(|| Reference(rand::random()))
    }
}

fn parse_amount(text: &str) -> Result<NonZeroU64> {
    text.parse().context("expected a whole number from 1 to 2^64 - 1")
}

/// Sign a transfer offline, and print it as JSON, for curl or for `tidewater submit`
///
/// Whoever has it can submit it until it expires. Signing again makes a second payment, unless the reference and the
/// expiry are the same too.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    tidewater sign --key alice.key --to $(tidewater address bob.key) --amount 250 --expires 1150 > transfer.json\n\n\
    Then, from anywhere, either of:\n  tidewater submit transfer.json\n  \
    curl --json @transfer.json 127.0.0.1:8700/v1/transfers")]
pub(crate) struct Sign {
    #[command(flatten)]
    order: Order,
    /// The last height at which it may take effect. `tidewater status` shows the chain's; 150 more is a minute at 400 ms a block
    ///
    /// It is valid only in the genesis's `replay_window` of blocks that ends there, usually 256. Before those it is refused as
    /// too early, but it is not void.
    #[arg(long, value_name = "HEIGHT")]
    expires: NonZeroU64,
    #[command(flatten)]
    genesis: GenesisFile,
}

impl Sign {
    pub(crate) fn run(self) -> Result<()> {
        let (key, chain) = (keys::account_key(&self.order.key)?, files::read_chain(&self.genesis.path)?);
        let payment = Payment {
            sender: key.address(),
            receiver: self.order.to,
            amount: self.order.amount.get(),
            reference: self.order.reference(),
            expires: self.expires.get(),
        };
        print(&serde_json::to_string(&key.sign(&chain.id(), payment))?)
    }
}
