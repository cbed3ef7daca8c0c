//! Making keys, and the signed entry that a validator publishes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustls_pki_types::SubjectPublicKeyInfoDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewater_chain::{AccountKey, Address, Entry, LinkKey, Payee, Tag, UnixMs, ValidatorKeys};
use tidewater_node::{ValidatorKey, read_seed, wall_clock_ms, write_seed};

use crate::files;
use crate::output::{Output, print};

/// Make a secret key, in a new file that only you can read
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater keygen account alice.key\n  tidewater keygen validator validator.key"
)]
pub(crate) struct Keygen {
    /// What the key is for
    kind: Kind,
    /// Where to write it. An existing file is never replaced
    file: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// Holds and spends money
    Account,
    /// Votes and leads
    Validator,
}

impl Keygen {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let (seed, file) = (new_seed(&self.file)?, self.file.display().to_string());
        let wrote = format!("Wrote {file}. Back it up, and show it to nobody.");
        match self.kind {
            Kind::Account => {
                let address = AccountKey::from_seed(&seed).address();
                out.show(
                    &format!("{wrote}\nAddress: {address}"),
                    &json!({ "file": file, "address": address }),
                )
            }
            Kind::Validator => out.show(
                &format!("{wrote}\nNext, make its public entry with `tidewater entry`."),
                &json!({ "file": file, "vote_key": ValidatorKeys::from_seed(&seed).vote_key() }),
            ),
        }
    }
}

/// Print the address of an account's key, or of a public key, perhaps with a customer's tag
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater address alice.key\n  tidewater address --public-key treasury.der\n  \
    tidewater address --of \"$exchange\" --tag 42"
)]
pub(crate) struct ShowAddress {
    /// The account's key file
    #[arg(required_unless_present_any = ["public_key", "of"])]
    key: Option<PathBuf>,
    /// An Ed25519 public key in DER, as `pkcs11-tool` and key services export it, or in PEM
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    public_key: Option<PathBuf>,
    /// An address, in place of its key. Any tag that it has is taken off
    #[arg(long, value_name = "ADDRESS", value_parser = parse_payee, conflicts_with_all = ["key", "public_key"])]
    of: Option<Payee>,
    /// A number from 1 on, which every payment to the printed address carries
    #[arg(long, value_name = "NUMBER")]
    tag: Option<Tag>,
}

impl ShowAddress {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let address = match (self.key, self.of) {
            (Some(key), _) => account_key(&key)?.address(),
            (_, Some(payee)) => payee.address,
            _ => read_public_key(&self.public_key.expect("one of the three is required"))?,
        };
        let text = Payee { address, tag: self.tag }.to_string();
        out.show(&text, &json!({ "address": text }))
    }
}

/// Print a validator's signed public entry, for others to put in a genesis
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater entry --name ana --address ana.example:8600 > ana.json")]
pub(crate) struct MakeEntry {
    /// The validator's key file. Nothing secret is printed
    #[arg(long, value_name = "FILE", default_value = "validator.key")]
    key: PathBuf,
    /// A name for people
    #[arg(long)]
    name: String,
    /// Where other validators will reach this one, over UDP
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
}

/// What `entry` prints, and `genesis` reads.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EntryFile {
    #[serde(flatten)]
    pub(crate) entry: Entry,
    /// When it was made. This is not signed, and serves only to choose the genesis's start.
    pub(crate) made_ms: Option<UnixMs>,
}

impl MakeEntry {
    pub(crate) fn run(self) -> Result<()> {
        let entry = entry(&ValidatorKey::read(&self.key)?.seed, self.name, self.address);
        check_labels(&entry)?;
        print(&serde_json::to_string_pretty(&EntryFile { entry, made_ms: Some(wall_clock_ms()) })?)
    }
}

/// Draws a seed from a generator that the operating system seeds, and saves it.
pub(crate) fn new_seed(path: &Path) -> Result<[u8; 32]> {
    let seed = rand::random();
    write_seed(path, &seed).map(|()| seed)
}

pub(crate) fn account_key(path: &Path) -> Result<AccountKey> {
    Ok(AccountKey::from_seed(&read_seed(path)?))
}

/// It takes no bare 32 bytes, which could as well be a secret key.
fn read_public_key(path: &Path) -> Result<Address> {
    /// How the `SubjectPublicKeyInfo` of every Ed25519 key begins (RFC 8410).
    const PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
    let bytes = files::read_bytes(path)?;
    let text = files::decode(&*bytes).unwrap_or_default();
    let der = SubjectPublicKeyInfoDer::from_pem_slice(text.as_bytes()).map_or(bytes, |it| it.to_vec());
    let key = der.strip_prefix(PREFIX).and_then(|key| key.try_into().ok());
    let key = key.with_context(|| format!("{} holds no Ed25519 public key in DER or PEM", path.display()))?;
    check_receiver(Address(key))
}

pub(crate) fn parse_receiver(text: &str) -> Result<Address> {
    check_receiver(text.parse()?)
}

pub(crate) fn parse_payee(text: &str) -> Result<Payee> {
    let payee: Payee = text.parse()?;
    check_receiver(payee.address).map(|_| payee)
}

pub(crate) fn check_receiver(address: Address) -> Result<Address> {
    address.check_receiver()?;
    Ok(address)
}

pub(crate) fn entry(seed: &[u8; 32], name: String, address: String) -> Entry {
    let keys = ValidatorKeys::from_seed(seed);
    Entry::new(&keys, name, address, LinkKey(tidewater_net::link_public_key(&keys.link_secret())))
}

/// Checks the parts of an entry that a person typed, for a genesis cannot be corrected after the launch.
pub(crate) fn check_labels(Entry { name, address, .. }: &Entry) -> Result<()> {
    ensure!(
        (1..=64).contains(&name.len()) && !name.contains(char::is_control),
        "the name {name:?} must be from 1 to 64 bytes of printable text"
    );
    let reachable = |(host, port): (&str, &str)| {
        let plain = host.chars().all(|letter| letter.is_ascii_alphanumeric() || ".-_:[]".contains(letter));
        plain && !["", "0.0.0.0", "[::]"].contains(&host) && port.parse::<std::num::NonZeroU16>().is_ok()
    };
    ensure!(
        address.rsplit_once(':').is_some_and(reachable),
        "the address {address:?} must be a HOST:PORT that other validators can reach, such as ana.example:8600"
    );
    Ok(())
}
