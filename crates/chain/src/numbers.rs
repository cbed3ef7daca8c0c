//! Short names for accounts, which all validators agree on.

use crate::{Address, Height};

/// An account's short name. It means something only in the numbering of a given height.
pub type AccountNumber = u32;

/// A block at height `h` may use the numbering of a final height from `h - MAX_NUMBERING_AGE` to `h - 1`. A ledger
/// answers for this many heights below its tip, so for every such numbering that it has reached.
pub const MAX_NUMBERING_AGE: Height = 64;

/// The numbers of the accounts that held money at one final height. Every validator gives the same answers.
pub trait AccountNumbers {
    /// That height.
    fn height(&self) -> Height;

    /// The account's number, if it held money then.
    fn number(&self, address: &Address) -> Option<AccountNumber>;

    /// The address of each number, or `None` if any of them had no account then. They are asked for together so
    /// that their cache misses can overlap.
    fn addresses(&self, numbers: &[AccountNumber]) -> Option<Vec<Address>>;
}
