//! An account's consent to become the issuer.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_chain::{Address, Domain, Issuer};

use crate::connection::Connection;
use crate::output::{note, print};
use crate::{files, keys, sign};

/// Print an account's consent to become the issuer, for `tidewater propose --issuer`
///
/// It holds until the next proposal is enacted. All that an issuer is paid is burned.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater consent --key bank.key > consent.json\n\n\
    For a key that is not in a file:\n  \
    tidewater consent --unsigned --from $BANK --message message.bin\n  \
    openssl pkeyutl -sign -rawin -inkey bank.pem -in message.bin -out signature.bin\n  \
    tidewater consent --from $BANK --signature signature.bin > consent.json")]
#[command(group(clap::ArgGroup::new("signer").required(true).args(["key", "unsigned", "signature"])))]
pub(crate) struct Consent {
    /// The account's key file
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Only write the bytes that the account's key must sign
    #[arg(long, requires = "from", requires = "message")]
    unsigned: bool,
    /// Their Ed25519 signature: its 64 bytes, or those in hex or base64
    #[arg(long, value_name = "FILE", requires = "from")]
    signature: Option<PathBuf>,
    /// With --unsigned or --signature: the account
    #[arg(long, value_name = "ADDRESS", conflicts_with = "key")]
    from: Option<Address>,
    /// With --unsigned: a new file for those bytes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["key", "signature"])]
    message: Option<PathBuf>,
    /// Consent although the account holds money, which can then never be spent
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Consent {
    pub(crate) async fn run(self) -> Result<()> {
        let key = self.key.as_deref().map(keys::account_key).transpose()?;
        let consent = self.signature.as_deref().map(sign::read_signature).transpose()?;
        let address = key.as_ref().map(|it| it.address()).or(self.from).expect("one of them is required");
        let client = self.connection.client()?;
        let balance = client.balance(&address).await?.balance;
        ensure!(
            balance == 0 || self.force,
            "the account holds {balance}, which an issuer can never spend; empty it with `tidewater transfer --all`, or add --force"
        );
        client.sync_epochs().await?;
        let (chain_id, previous) = (client.chain().id(), client.chain().latest_epoch().hash);
        if let Some(path) = &self.message {
            files::create(path, &Domain::Issuer.message(&chain_id, &previous))?;
            note("Sign that file with plain Ed25519, and run this again with --signature.");
            return Ok(());
        }
        let issuer =
            key.map_or(Issuer { address, consent }, |key| Issuer::consenting(&chain_id, &previous, &key));
        ensure!(
            issuer.has_consented(&chain_id, &previous),
            "this is not that account's signature of the message, or a proposal has been enacted since; begin again with --unsigned"
        );
        print(&serde_json::to_string_pretty(&issuer)?)
    }
}
