//! Signing with no network, as on a machine that holds a key and nothing else.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use tidewater_chain::{Address, Payee, Payment, Reference, Signature};
use tidewater_client::{attach, message_to_sign, parse_reference, reference_for};

use crate::files::{self, GenesisFile};
use crate::keys;
use crate::money::TypedAmount;
use crate::output::print;
use crate::trust::Trust;

/// Who is paid, and how much.
#[derive(clap::Args)]
pub(crate) struct Order {
    /// The receiver, which begins with tide1 and may have a tag
    #[arg(long, value_name = "ADDRESS", value_parser = keys::parse_payee, required = true)]
    to: Option<Payee>,
    /// How much: a whole number of the smallest unit, or a sum with the chain's currency, such as "12.50 USD"
    #[arg(long, required = true)]
    pub(crate) amount: Option<TypedAmount>,
    /// Your own label: text of up to 16 bytes, a UUID, or 32 hex digits. It does not prevent a second payment [default: random]
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<Reference>,
}

impl Order {
    /// The receiver, with the reference that is given, or a new one at each call.
    pub(crate) fn destination(&self) -> Result<(Address, Reference)> {
        let payee = self.to.expect("it is required without --request");
        Ok((payee.address, reference_for(&payee, self.reference)?))
    }
}

/// Sign a transfer offline, and print it as JSON, for curl or for `tidewater submit`
///
/// Whoever has it can submit it until it expires. Signing again makes a second payment, unless the reference, the
/// expiry and any nonce are the same too.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    tidewater sign --key alice.key --to $(tidewater address bob.key) --amount 250 --expires 1150 > transfer.json\n\n\
    Then, from anywhere, either of:\n  tidewater submit transfer.json\n  \
    curl --json @transfer.json 127.0.0.1:8700/v1/transfers\n\n\
    For a key that is not in a file, see `tidewater attach --help`.")]
pub(crate) struct Sign {
    /// The sender's key file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KEY", required_unless_present = "unsigned")]
    key: Option<PathBuf>,
    /// Print the payment with no signature, for `tidewater attach`
    #[arg(long, requires = "from", requires = "message")]
    unsigned: bool,
    /// With --unsigned: the sender
    #[arg(long, value_name = "ADDRESS", requires = "unsigned")]
    from: Option<Address>,
    /// With --unsigned: a new file for the bytes that the sender's key must sign, with plain Ed25519
    #[arg(long, value_name = "FILE", requires = "unsigned")]
    message: Option<PathBuf>,
    #[command(flatten)]
    order: Order,
    /// The last height at which it may take effect. `tidewater status` shows the chain's; 150 more is a minute at 400 ms a block
    ///
    /// It is valid only in the replay window that ends there, which usually lasts 102 s. Before those it is refused as
    /// too early, but it is not void.
    #[arg(long, value_name = "HEIGHT")]
    expires: NonZeroU64,
    /// To sign again a payment that has a `nonce`: that number. Without it, this is another payment
    #[arg(long, value_name = "NUMBER")]
    nonce: Option<u32>,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    trust: Trust,
}

impl Sign {
    pub(crate) fn run(self) -> Result<()> {
        let chain = self.trust.offline(&self.genesis)?;
        let (chain_id, amount) =
            (chain.id(), self.order.amount.as_ref().expect("it is required").units(chain.currency())?);
        let (receiver, reference) = self.order.destination()?;
        let payment_by = |sender| {
            let plain = Payment { sender, receiver, amount, reference, expires: self.expires.get() };
            (self.nonce.map_or(Some(plain), |nonce| plain.with_nonce(nonce)))
                .context("--nonce must be below 2^27, and --expires below 2^36 beside it")
        };
        if let (Some(sender), Some(path)) = (self.from, &self.message) {
            let payment = payment_by(sender)?;
            files::create(path, &message_to_sign(&chain_id, &payment))?;
            return print(&serde_json::to_string(&payment)?);
        }
        let key = keys::account_key(self.key.as_deref().expect("it is required without --unsigned"))?;
        print(&serde_json::to_string(&key.sign(&chain_id, payment_by(key.address())?))?)
    }
}

/// Check a signature that was made elsewhere, and print the signed transfer as JSON
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    tidewater sign --unsigned --from $FROM --to $TO --amount 250 --expires 1150 --message message.bin > payment.json\n  \
    openssl pkeyutl -sign -rawin -inkey treasury.pem -in message.bin -out signature.bin\n  \
    tidewater attach payment.json --signature signature.bin > transfer.json")]
pub(crate) struct Attach {
    /// What `tidewater sign --unsigned` printed
    payment: PathBuf,
    /// The Ed25519 signature: its 64 bytes, or those in hex or base64
    #[arg(long, value_name = "FILE")]
    signature: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

impl Attach {
    pub(crate) fn run(self) -> Result<()> {
        let payment = files::read_json(&self.payment, "an unsigned payment")?;
        let signature = read_signature(&self.signature)?;
        let transfer = attach(&files::read_chain(&self.genesis.path)?, payment, signature)?;
        print(&serde_json::to_string(&transfer)?)
    }
}

pub(crate) fn read_signature(path: &Path) -> Result<Signature> {
    parse_signature(&files::read_bytes(path)?).with_context(|| {
        format!("{} does not hold 64 bytes, as they are or in hex or base64", path.display())
    })
}

/// The three forms differ in length.
fn parse_signature(bytes: &[u8]) -> Option<Signature> {
    if let Ok(raw) = bytes.try_into() {
        return Some(Signature(raw));
    }
    let text = String::from_iter(files::decode(bytes).ok()?.split_whitespace());
    text.parse().ok().or_else(|| BASE64_STANDARD.decode(text).ok()?.try_into().ok().map(Signature))
}
