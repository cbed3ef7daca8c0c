//! A client that believes the genesis file and nothing else.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use tidewater_chain::{AccountKey, Address, Chain, Reference};
//! # use tidewater_client::Client;
//! # async fn pay(key: AccountKey, shop: Address, invoice: Reference) -> anyhow::Result<()> {
//! let chain = Arc::new(Chain::from_json(&std::fs::read("genesis.json")?)?);
//! let client = Client::new(chain, vec!["127.0.0.1:8700".parse()?, "127.0.0.1:8701".parse()?]);
//! let transfer = client.sign(&key, shop, 250, invoice).await?;
//! // Save `transfer` here: to send it again is always safe, and to sign a second one is not.
//! let receipt = client.submit(&transfer).await?;
//! println!("final at height {}", receipt.block.header.height);
//! # Ok(()) }
//! ```
//!
//! [`Client::submit_many`] does the same for a stream of transfers, and [`Client::sign_with`] signs with a key that is elsewhere.
//!
//! [`Client::request`] asks for a payment, and [`Client::pay_request`] pays that once. For an address that may have a tag, parse a
//! [`Payee`](tidewater_chain::Payee), and take the reference from [`reference_for`].
//!
//! Where a payer is waiting, use [`Client::at_till`]: the answer is then a proven yes or a proven no, within seconds.
//!
//! # What is proven, and what is trusted
//!
//! | answer of [`Client`] | rests on |
//! |---|---|
//! | a receipt, a block, a slot's outcome, evidence, [`Client::proven_balance`], [`Client::save_snapshot`] | signatures, checked here |
//! | [`Error::Expired`] | a page of the register of every block that could have held the transfer, checked here |
//! | a statement, [`Client::watch`] | signatures, for each transfer in it; the follower's word, that none is left out |
//! | a height | a proof that the chain has come at least that far; the best of a majority of the validators |
//! | [`Client::balance`], `None`, [`Error::heard`] | the word of the validators asked |
//!
//! A client and its clones remember the highest height that they have proven, by a receipt or otherwise. They give no height,
//! [`Client::balance`], end of a statement or `None` from a node that is below it.
//!
//! It believes and signs nothing without a [`Lease`], for which all its nodes are asked about changes of committee.
//! When there is one, it fetches the proofs of that by itself. [`Client::with_epochs`] also keeps them in a file, or
//! starts from a trusted hash. It believes a retired committee's block only once hashes tie that to a later one, and
//! [`Client::renew`] makes an old receipt pass offline again.
//!
//! [`Endpoint`] is the layer below: one validator, and no checks. It also opens the full-duplex stream for
//! submitting in bulk, whose answers [`Receipts`] checks.

mod ancestry;
mod attested_height;
mod backoff;
mod balances;
mod batch;
mod blocks;
mod books;
mod bundles;
mod client;
mod dead_ends;
mod duplicates;
mod endpoint;
mod epochs;
mod epochs_page;
mod error;
mod expiry;
mod failover;
mod grace;
mod guardian;
mod heights;
mod lease;
mod limits;
mod location;
mod memory;
mod moment;
mod open_batch;
mod periods;
mod pipeline;
mod reader;
mod receipts;
mod reference;
mod renewal;
mod requests;
mod resolver;
mod retries;
mod signer;
mod snapshots;
mod statements;
mod stream;
mod stretches;
mod submit;
mod survey;
mod ties;
mod transport;
mod usual_wait;
mod verifier;
mod watch;
mod webhook;

pub use backoff::backoff;
pub use batch::{BATCH_TRANSFERS, BATCHES_IN_FLIGHT};
pub use blocks::{Blocks, ProvenBlock, check_proof};
pub use books::{BooksFile, SaveError};
pub use client::{Client, Timing};
pub use dead_ends::Heartbeats;
pub use endpoint::Endpoint;
pub use epochs::Epochs;
pub use error::{Error, Fault};
pub use lease::Lease;
pub use location::BadUrl;
pub use memory::MemoryError;
pub use moment::Moment;
pub use open_batch::OpenBatch;
pub use reader::{Frames, Lines, within};
pub use receipts::Receipts;
pub use reference::{BadReference, parse_reference, reference_text};
pub use renewal::RenewError;
pub use requests::reference_for;
pub use signer::{AccountSigner, SignerError, attach, message_to_sign};
pub use statements::Statements;
pub use stream::{StreamClosed, Submitter};
pub use stretches::Stretches;
pub use submit::{TILL_VALIDITY, VALIDITY_BLOCKS};
pub use verifier::CachingVerifier;
pub use watch::{Watch, check_watch_page};
pub use webhook::{Webhook, WebhookError, WebhookSecret};
