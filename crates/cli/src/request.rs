//! Asking for a payment.

use std::io::{self, IsTerminal};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qrcode::QrCode;
use qrcode::render::{svg, unicode};
use serde_json::json;
use tidewater_chain::{Payee, Reference};
use tidewater_client::{parse_reference, reference_for};

use crate::connection::Connection;
use crate::money::{TypedAmount, shown};
use crate::output::{self, Output};
use crate::{files, keys};

/// A phone reads dark on light, whatever the terminal's own colours are.
const BLACK_ON_WHITE: &str = "\x1b[30;107m";
const PLAIN: &str = "\x1b[0m";

/// Ask for a payment: print a URI that any client pays, and only once. A terminal also gets its QR code
///
/// It names the chain, the receiver, the amount, a reference and the last height, which is usually 77 s ahead.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    request=$(tidewater request --to $(tidewater address bob.key) --amount 250)    # the merchant\n  \
    tidewater transfer --key alice.key --request \"$request\" --receipt paid.json    # the customer\n  \
    tidewater verify paid.json --request \"$request\"                                # the merchant")]
pub(crate) struct Request {
    /// The receiver, which begins with tide1 and may have a tag
    #[arg(long, value_name = "ADDRESS", value_parser = keys::parse_payee)]
    to: Payee,
    /// How much: a whole number of the smallest unit, or a sum with the chain's currency, such as "12.50 USD"
    #[arg(long)]
    amount: TypedAmount,
    /// A label, which needs protocol 3: text of up to 16 bytes, a UUID, or 32 hex digits [default: random]
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<Reference>,
    /// Save the QR code as a picture too, in place of an earlier picture
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Request {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        reference_for(&self.to, self.reference)?;
        let client = self.connection.client()?;
        // That also fetches the epochs, which say what the currency is.
        let (height, chain) = (client.height().await?, client.chain());
        let amount = NonZeroU64::new(self.amount.units(chain.currency())?).context("ask for at least 1")?;
        let request = client.request_for(self.to, amount, self.reference).await?;
        let (uri, expires) = (request.to_string(), request.expires);
        let code = QrCode::new(&uri).expect("a request is short");
        if let Some(path) = &self.svg {
            save_picture(path, &code)?;
        }
        if !out.json && io::stderr().is_terminal() {
            let (sum, life) = (shown(amount.get(), chain.currency()), chain.time_between(height, expires));
            output::note(&format!("{}\nPay {sum} within {}.", drawn(&code), output::time(life)));
        }
        let data = json!({ "uri": uri, "chain_id": request.chain_id, "receiver": request.receiver,
            "amount": amount.to_string(), "reference_hex": request.reference, "expires": expires, "nonce": request.nonce });
        out.show(&uri, &data)
    }
}

/// A slip of the shell's completion must not cost a key or a receipt.
fn save_picture(path: &Path, code: &QrCode) -> Result<()> {
    let earlier = if path.is_file() { files::read_bytes(path)? } else { Vec::new() };
    ensure!(
        earlier.is_empty() || earlier.trim_ascii_end().ends_with(b"</svg>"),
        "{} exists and is no picture; name another file with --svg",
        path.display()
    );
    files::replace(path, code.render::<svg::Color>().build().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn drawn(code: &QrCode) -> String {
    let picture = code.render::<unicode::Dense1x2>().build();
    Vec::from_iter(picture.lines().map(|line| format!("{BLACK_ON_WHITE}{line}{PLAIN}"))).join("\n")
}

#[test]
fn another_library_reads_the_longest_request_from_a_terminal_of_80_columns() {
    use tidewater_chain::{Address, Hash, PaymentRequest};

    let (chain_id, receiver, reference) = (Hash([0xab; 32]), Address([7; 32]), Reference([0xcd; 16]));
    let uri = PaymentRequest {
        chain_id,
        receiver,
        amount: NonZeroU64::MAX,
        reference,
        expires: (1 << 36) - 1,
        nonce: Some((1 << 27) - 1),
    }
    .to_string();
    let text = drawn(&QrCode::new(&uri).unwrap()).replace(BLACK_ON_WHITE, "").replace(PLAIN, "");
    let rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.chars())));
    assert!(rows[0].len() <= 80);
    let is_inked = |x: usize, y: usize| ['█', ['▀', '▄'][y % 2]].contains(&rows[y / 2][x]);
    let mut photo = rqrr::PreparedImage::prepare_from_bitmap(4 * rows[0].len(), 8 * rows.len(), |x, y| {
        is_inked(x / 4, y / 4)
    });
    assert_eq!(photo.detect_grids()[0].decode().unwrap().1, uri);
}
