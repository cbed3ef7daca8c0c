//! The transfers of many accounts at once, which only a follower lists.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tidewater_chain::{Address, FinalityProof, Hash, Payment, Receipt, Transfer};
use utoipa::{IntoParams, ToSchema};

use crate::Position;

/// The most addresses in a [`Watchlist`].
pub const MAX_WATCHED: usize = 1_000_000;

/// The media type of server-sent events.
pub const EVENT_STREAM: &str = "text/event-stream";

/// A set of addresses. Its id depends only on its members, so it is the same at every follower.
#[derive(Debug, Clone)]
pub struct Watchlist {
    id: Hash,
    addresses: HashSet<Address>,
}

/// The number of addresses that a watchlist cannot have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a watchlist holds from 1 to {MAX_WATCHED} addresses, and this one has {0}")]
pub struct BadWatchlist(pub usize);

impl Watchlist {
    /// Their order and any repeats do not matter.
    pub fn new(mut addresses: Vec<Address>) -> Result<Self, BadWatchlist> {
        addresses.sort_unstable();
        addresses.dedup();
        if !(1..=MAX_WATCHED).contains(&addresses.len()) {
            return Err(BadWatchlist(addresses.len()));
        }
        let keys = Vec::from_iter(addresses.into_iter().map(|address| address.0));
        let id = Hash::of(&[b"tidewater watchlist", keys.as_flattened()]);
        Ok(Self { id, addresses: keys.into_iter().map(Address).collect() })
    }

    /// The addresses in a body of `POST /v1/watchlists`, or what is wrong with it.
    pub fn read_addresses(body: &[u8], is_binary: bool) -> Result<Vec<Address>, String> {
        match (is_binary, body.as_chunks()) {
            (true, (keys, [])) => Ok(keys.iter().copied().map(Address).collect()),
            (true, _) => Err("each address takes 32 bytes".into()),
            (false, _) => {
                let text = str::from_utf8(body).map_err(|_| "the list is not UTF-8 text")?;
                let words = text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
                let read = |(number, word): (u32, &str)| {
                    word.parse().map_err(|error| format!("item {number} of the list: {error}"))
                };
                (1..).zip(words).map(read).collect()
            }
        }
    }

    /// Its id and its size.
    pub fn summary(&self) -> WatchlistSummary {
        WatchlistSummary { id: self.id, addresses: self.addresses.len() as u32 }
    }

    /// Whether `address` is a member.
    pub fn contains(&self, address: &Address) -> bool {
        self.addresses.contains(address)
    }

    /// Whether `payment` is to or from a member.
    pub fn concerns(&self, payment: &Payment) -> bool {
        self.contains(&payment.receiver) || self.contains(&payment.sender)
    }

    /// The binary body of `POST /v1/watchlists`: each member's 32 bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        Vec::from_iter(self.addresses.iter().map(|address| address.0)).into_flattened()
    }
}

/// The answer of `POST /v1/watchlists`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchlistSummary {
    /// Its name in the routes that read it.
    pub id: Hash,
    /// How many different addresses it has.
    pub addresses: u32,
}

/// The query of `GET /v1/watchlists/{id}/transfers`, and of its stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WatchQuery {
    /// Where to begin: a height, or the `next` of an earlier page. By default, at the follower's next block.
    #[param(value_type = Option<String>, pattern = r"^[0-9]{1,19}(\.[0-9]{1,9})?$")]
    pub from: Option<Position>,
}

/// A watchlist's transfers from the place asked for up to `next`. They are all in one block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchPage {
    /// The last block that was searched, and why it is final.
    pub block: FinalityProof,
    /// In the block's order. With `block` added, each is a receipt.
    pub transfers: Vec<Included>,
    /// Where the next page begins: in `block`, or at the start of the one after it.
    #[schema(value_type = String, pattern = r"^[0-9]+\.[0-9]+$")]
    pub next: Position,
    /// Whether the follower has blocks from `next` on.
    pub more: bool,
}

/// A receipt without its block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Included {
    /// The transfer.
    pub transfer: Transfer,
    /// Its place in the block.
    pub index: u32,
    /// The Merkle path from its leaf to the header's root.
    pub path: Vec<Hash>,
}

impl WatchPage {
    /// Its transfers, each as a receipt that stands alone.
    pub fn receipts(&self) -> impl Iterator<Item = Receipt> {
        let whole =
            |Included { transfer, index, path }| Receipt { transfer, index, path, block: self.block.clone() };
        self.transfers.iter().cloned().map(whole)
    }
}
