//! The floods, by name.

use serde::{Deserialize, Serialize};

/// Who floods.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flood {
    /// Each validator that tells the lie `flood` sends every kind of message to all.
    Validator,
    /// Each validator that tells the lie `censor` fills the next leader's queue with transfers that cannot be paid.
    Junk,
    /// The same with transfers that can.
    FundedJunk,
    /// A client promises the same money at every validator, from ever new accounts.
    Overspender,
    /// A client sends every validator copies of a transfer that is pending and cannot be paid.
    Copies,
    /// Someone without a key sends datagrams to the first honest validator.
    Stranger,
    /// A client sends requests to that validator on many connections, and reads no answer.
    Client,
    /// 8,000 connections send that validator cheap requests, and read the answers.
    Crowd,
    /// 2,400 connections hold silent streams there, or send costly requests.
    Squatters,
    /// A client looks up old transfers there.
    OldReceipts,
    /// 8,000 streams send it transfers that nobody can pay, and read no answer.
    Deaf,
    /// A client sends it good transfers, and reads no answer.
    Hoarder,
    /// Three funded senders offer every validator good transfers, together twice as many as blocks hold. They read the answers.
    HotSenders,
}

impl Flood {
    /// Whether validators send it.
    pub fn is_junk(self) -> bool {
        matches!(self, Self::Junk | Self::FundedJunk)
    }

    /// Whether it spends the money of accounts that the genesis must open for it.
    pub fn needs_funds(self) -> bool {
        self.is_junk() || matches!(self, Self::Overspender | Self::Copies | Self::Hoarder | Self::HotSenders)
    }
}
