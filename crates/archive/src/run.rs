//! Names for a volume's shares.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::ValidatorId;

/// Names one of a volume's shares: its shard, or before protocol 3 the validator that it was coded for.
pub type ShareId = u16;

/// A peer, and the shares that it is asked for. For what is no cell, that is the one with its own id.
pub(crate) type Source = (ValidatorId, Run);

/// Shares with consecutive ids. Their cells lie side by side in a file, and travel in one parcel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Run {
    /// The first of them.
    pub first: ShareId,
    /// How many they are.
    pub count: u16,
}

impl Run {
    pub(crate) const ALL: Self = Self { first: 0, count: u16::MAX };

    pub(crate) fn one(share: ShareId) -> Self {
        Self { first: share, count: 1 }
    }

    /// A peer may name any run, so this saturates.
    pub fn shares(self) -> Range<ShareId> {
        self.first..self.first.saturating_add(self.count)
    }

    /// Runs that hold these `shares`, and the fewest if those are rising.
    pub(crate) fn covering(shares: impl IntoIterator<Item = ShareId>) -> Vec<Self> {
        let mut runs = Vec::<Self>::new();
        for share in shares {
            match runs.last_mut() {
                Some(last) if last.shares().end == share => last.count += 1,
                _ => runs.push(Self::one(share)),
            }
        }
        runs
    }
}
