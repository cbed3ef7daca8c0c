//! An account's transfers, which only a follower lists.

use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_chain::{Height, Receipt};
use utoipa::{IntoParams, ToSchema};

/// How many transfers a page holds, unless told otherwise.
pub const DEFAULT_PAGE_TRANSFERS: u32 = 100;

/// The most that a page holds.
pub const MAX_PAGE_TRANSFERS: u32 = 500;

/// A place in the chain, written `HEIGHT.INDEX`, or `HEIGHT` for the start of a block. It means the same at every follower.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Position {
    /// The block's height.
    pub height: Height,
    /// The place in that block.
    pub index: u32,
}

impl Position {
    /// The start of the block at `height`.
    pub fn start_of(height: Height) -> Self {
        Self { height, index: 0 }
    }

    /// Where the transfer of `receipt` is.
    pub fn of(receipt: &Receipt) -> Self {
        Self { height: receipt.block.header.height, index: receipt.index }
    }
}

impl std::fmt::Display for Position {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.height, self.index)
    }
}

impl FromStr for Position {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (height, index) = text.split_once('.').unwrap_or((text, "0"));
        Ok(Self { height: height.parse()?, index: index.parse()? })
    }
}

impl TryFrom<String> for Position {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.to_string()
    }
}

/// The query of `GET /v1/accounts/{address}/transfers`, and of its stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// Where to begin: a height, or the `next` of an earlier page. By default, at the start of the chain.
    #[param(value_type = Option<String>, pattern = r"^[0-9]{1,19}(\.[0-9]{1,9})?$")]
    pub from: Option<Position>,
    /// The most transfers in a page: 100 by default, at least 1 and at most 500.
    pub limit: Option<u32>,
}

impl StatementQuery {
    /// The limit, with the default and the bounds applied.
    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_PAGE_TRANSFERS).clamp(1, MAX_PAGE_TRANSFERS) as usize
    }
}

/// A page of an account's transfers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// The receipt of each transfer to or from the account, from the place asked for up to `next`, in the chain's order.
    /// The time is in its block's header.
    pub transfers: Vec<Receipt>,
    /// Where the next page begins.
    #[schema(value_type = String, pattern = r"^[0-9]+\.[0-9]+$")]
    pub next: Position,
    /// Whether the follower has blocks from `next` on. A page may be short, or empty, and still have more after it.
    pub more: bool,
}

/// The query of `GET /v1/leaps`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LeapsQuery {
    /// The first height to look at.
    pub from: u64,
}

/// The answer of `GET /v1/leaps`. It carries no proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leaps {
    /// The blocks that may be dated before their parents, in order.
    pub heights: Vec<u64>,
    /// No other block up to this height is.
    pub through: u64,
}
