//! The rules of one epoch. Only this file knows what each version of the protocol changes.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{DEFAULT_BLOCK_LIMIT, Genesis, Height, Parameters, TimeRule, UnixMs};

/// The version of the chain's rules and formats that a new chain gets. Links have versions of their own.
pub const PROTOCOL: u16 = 3;

/// The versions that this build knows.
pub const PROTOCOLS: RangeInclusive<u16> = 1..=PROTOCOL;

/// What the blocks of an epoch obey, besides the rules of [`Money`](crate::Money).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rules {
    /// The version, for display. To act on it, ask one of the questions below.
    pub protocol: u16,
    /// The most transfers that a block may hold.
    pub block_transfers: u32,
    /// The time from one block to the next.
    pub slot_ms: u32,
    /// Where the chain's time begins. See [`Parameters::start_ms`].
    pub start_ms: UnixMs,
}

impl Rules {
    pub(crate) fn of_genesis(genesis: &Genesis) -> Self {
        let Parameters { block_transfers, slot_ms, start_ms, .. } = genesis.parameters;
        Self { protocol: genesis.protocol, block_transfers, slot_ms, start_ms }
    }

    /// The time from one block to the next: Δ_block.
    pub fn slot_time(&self) -> Duration {
        Duration::from_millis(self.slot_ms.into())
    }

    /// How many whole slots pass in `span`, and so the most blocks.
    pub fn slots_in(&self, span: Duration) -> Height {
        (span.as_millis() / u128::from(self.slot_ms)).try_into().unwrap_or(Height::MAX)
    }

    /// How long so many `slots` take, and so the least time for as many blocks.
    pub fn time_of(&self, slots: Height) -> Duration {
        Duration::from_millis(slots.saturating_mul(self.slot_ms.into()))
    }

    /// The most transfers that a block may hold, and that its leader may propose.
    pub fn block_limit(&self) -> usize {
        self.block_transfers as usize
    }

    /// What queues of transfers are measured in. A chain with small blocks still takes a burst.
    pub fn full_block(&self) -> usize {
        self.block_limit().max(DEFAULT_BLOCK_LIMIT)
    }

    /// How blocks are dated.
    pub fn time_rule(&self) -> TimeRule {
        TimeRule { protocol: self.protocol, slot_ms: self.slot_ms, start_ms: self.start_ms }
    }
}

/// What the versions differ in.
impl Rules {
    /// Whether these are the rules of release 0.1.0, which knows no epochs, no settings and no other block limit. Only a chain's
    /// first epoch can have them.
    pub fn predates_epochs(&self) -> bool {
        self.protocol < 2
    }

    /// Whether the change that this epoch announces commits to the root of all earlier headers.
    pub fn commits_to_history(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether a block is invalid if a transfer from the fee account opens an account beyond `max_accounts`.
    pub fn caps_fee_sweeps(&self) -> bool {
        self.protocol >= 3
    }
}
