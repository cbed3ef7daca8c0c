//! Changes that operators intend, and who is still missing from each.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A change that this validator's operator intends, or that a fifth of the stake does. Members say so unsigned, so it proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IntentStatus {
    /// Sixteen hex digits that name it, the same at every validator.
    pub id: String,
    /// Its first few changes, in words. Names in it may be any text.
    pub gist: String,
    /// Whether this validator says it too.
    pub own: bool,
    /// How far it has come.
    pub stage: IntentStage,
    /// The same in words.
    pub detail: String,
    /// The stake that says it.
    pub stake: u64,
    /// All the stake of the latest committee.
    pub total_stake: u64,
    /// The stake that those members would have after it.
    pub coming_stake: u64,
    /// All the stake after it, or 0 if this validator cannot work that out.
    pub coming_total_stake: u64,
    /// The validators that are not known to say it.
    pub missing: Vec<u16>,
}

/// How far an intent has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IntentStage {
    /// Too little of the stake says it.
    Gathering,
    /// Enough does, and it waits for something else. Or this validator cannot sign it, though it may still take effect.
    Waiting,
    /// Those who say it are signing it.
    Signing,
    /// It has expired, or another change has altered its meaning. Nothing more comes of this operator's word.
    Lapsed,
    /// It has taken effect. The status leaves these out.
    Enacted,
}
