//! The one shape of every error (RFC 9457).

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What went wrong. These names never change, so programs may act on them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The body, the path or the query cannot be read.
    Malformed,
    /// The body or the line is too long.
    TooLarge,
    /// The sender did not sign this payment for this chain.
    BadSignature,
    /// The chain has passed the transfer's last height without it.
    Expired,
    /// The transfer's last height is too far ahead.
    TooEarly,
    /// The amount is zero.
    ZeroAmount,
    /// The receiver's address has small order, so anyone could spend from it.
    UnsafeReceiver,
    /// The sender cannot pay the amount and the fee, as far as this validator has seen.
    InsufficientFunds,
    /// It would leave the sender or the receiver with some money but less than the chain's `least_balance`, as far
    /// as this validator has seen.
    BelowLeastBalance,
    /// It would open an account, and the chain has its `max_accounts`.
    TooManyAccounts,
    /// It would mint beyond the chain's `max_supply`.
    AboveMaxSupply,
    /// The sender or the receiver was the issuer once.
    FormerIssuer,
    /// The issuer is both the sender and the receiver.
    IssuerToItself,
    /// The guardian has frozen the sender.
    SenderFrozen,
    /// The guardian has frozen the receiver.
    ReceiverFrozen,
    /// It is an order to freeze or thaw, and its sender is not the guardian.
    NotGuardian,
    /// It is a thaw, and the account has been frozen since it was signed.
    FrozenSince,
    /// It is a freeze, and 100,000 accounts are frozen already.
    TooManyFrozen,
    /// The validator has too much to do.
    Busy,
    /// The validator has not yet caught up with the chain.
    CatchingUp,
    /// The validator's peers have banned it, and would drop the transfer.
    Banned,
    /// There is no such route or block.
    NotFound,
    /// The route does not take this method.
    MethodNotAllowed,
    /// The validator cannot read this now, as when it is fetching a damaged block again.
    Unavailable,
    /// The transfer is in no block that is held whole. To look among older ones takes its `expires`.
    ExpiryNeeded,
    /// The proposal is not valid, or lacks approvals.
    BadProposal,
    /// A code from a later version.
    #[serde(other)]
    Other,
}

impl Code {
    /// Those by which a node says that the ledger does not allow a transfer now. The first is the likeliest.
    pub const DECLINES: [Self; 11] = [
        Self::InsufficientFunds,
        Self::BelowLeastBalance,
        Self::TooManyAccounts,
        Self::AboveMaxSupply,
        Self::FormerIssuer,
        Self::IssuerToItself,
        Self::SenderFrozen,
        Self::ReceiverFrozen,
        Self::NotGuardian,
        Self::FrozenSince,
        Self::TooManyFrozen,
    ];

    /// The HTTP status that goes with it.
    pub fn status(self) -> u16 {
        self.facts().0
    }

    /// The code as JSON spells it.
    pub fn name(self) -> &'static str {
        self.facts().1
    }

    /// Whether the same request may well succeed a moment later, or at another validator.
    pub fn is_transient(self) -> bool {
        self.status() == 429 || self.status() >= 500
    }

    fn facts(self) -> (u16, &'static str, &'static str) {
        match self {
            Self::Malformed => (400, "malformed", "The request cannot be read"),
            Self::TooLarge => (413, "too_large", "The request is too large"),
            Self::BadSignature => (422, "bad_signature", "The signature is wrong"),
            Self::Expired => (422, "expired", "The transfer has expired"),
            Self::TooEarly => (422, "too_early", "The transfer expires too far ahead"),
            Self::ZeroAmount => (422, "zero_amount", "The amount is zero"),
            Self::UnsafeReceiver => {
                (422, "unsafe_receiver", "Anyone could spend from the receiver's address")
            }
            Self::InsufficientFunds => (422, "insufficient_funds", "The sender has too little money"),
            Self::BelowLeastBalance => (422, "below_least_balance", "An account would hold too little"),
            Self::TooManyAccounts => (422, "too_many_accounts", "The chain has no room for another account"),
            Self::AboveMaxSupply => (422, "above_max_supply", "The supply would pass its limit"),
            Self::FormerIssuer => (422, "former_issuer", "A former issuer can neither pay nor be paid"),
            Self::IssuerToItself => (422, "issuer_to_itself", "The issuer cannot pay itself"),
            Self::SenderFrozen => (422, "sender_frozen", "The sender is frozen"),
            Self::ReceiverFrozen => (422, "receiver_frozen", "The receiver is frozen"),
            Self::NotGuardian => (422, "not_guardian", "Only the guardian can freeze and thaw"),
            Self::FrozenSince => {
                (422, "frozen_since", "The account has been frozen since this thaw was signed")
            }
            Self::TooManyFrozen => (422, "too_many_frozen", "Too many accounts are frozen"),
            Self::Busy => (429, "busy", "The validator is busy"),
            Self::CatchingUp => (503, "catching_up", "The validator is catching up"),
            Self::Banned => (503, "banned", "The validator is banned by its peers"),
            Self::NotFound => (404, "not_found", "There is no such thing"),
            Self::MethodNotAllowed => (405, "method_not_allowed", "The route does not take this method"),
            Self::Unavailable => (503, "unavailable", "The validator cannot answer this now"),
            Self::ExpiryNeeded => (422, "expiry_needed", "An old transfer can be found only with its expiry"),
            Self::BadProposal => (422, "bad_proposal", "The proposal cannot take effect"),
            Self::Other => (500, "other", "Something went wrong"),
        }
    }

    /// What to do about it.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Malformed | Self::NotFound | Self::MethodNotAllowed => {
                "compare the request with /openapi.json"
            }
            Self::TooLarge => "send one transfer a request, or one a line to /v1/transfers/stream",
            Self::BadSignature => {
                "sign the payment with the sender's key, for the chain id in /v1/status; but one from a receipt or a \
                 block is paid already, and may have only half of its signature"
            }
            Self::Expired => "it will never take effect; sign a new transfer with a later `expires`",
            Self::TooEarly => {
                "set `expires` to at most the chain's `replay_window` above the height in /v1/status"
            }
            Self::ZeroAmount => "send at least 1",
            Self::UnsafeReceiver => "ask the receiver for the address of its own key",
            Self::InsufficientFunds => {
                "fund the sender with the amount and any fee, or send less; the transfer stays valid until it expires"
            }
            Self::BelowLeastBalance => {
                "leave the sender nothing or at least the chain's `least_balance`, and send at least that much to \
                 an empty account; the transfer stays valid until it expires"
            }
            Self::TooManyAccounts => {
                "pay an account that holds money, or have `max_accounts` raised; the transfer stays valid until it expires"
            }
            Self::AboveMaxSupply => {
                "mint less, or have `max_supply` raised; the transfer stays valid until it expires"
            }
            Self::FormerIssuer => "use the present issuer, which /v1/status names",
            Self::IssuerToItself => "mint to another account",
            Self::SenderFrozen | Self::ReceiverFrozen => {
                "only the chain's guardian can thaw it; the transfer stays valid until it expires, and may be paid after a thaw"
            }
            Self::NotGuardian => "sign it with the key of the guardian, which /v1/status names",
            Self::FrozenSince => "find out why, and sign a new thaw only if that freeze is to end too",
            Self::TooManyFrozen => "thaw an account first; the order stays valid until it expires",
            Self::ExpiryNeeded => {
                "ask again with the transfer's last height as `?expires=`, or submit the transfer itself"
            }
            Self::BadProposal => "write a new one with `tidewater propose`, and have it approved",
            Self::Banned => "send transfers to another validator",
            Self::Busy | Self::CatchingUp | Self::Unavailable | Self::Other => {
                "send the same request again in a moment, or to another validator"
            }
        }
    }
}

impl std::fmt::Display for Code {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name())
    }
}

/// An error, as `application/problem+json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{title} ({code}): {detail}")]
pub struct Problem {
    /// `urn:tidewater:problem:` and the code.
    #[serde(rename = "type")]
    pub kind: String,
    /// The code in words.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What is wrong and what to do, for people.
    pub detail: String,
    /// What is wrong, for programs.
    pub code: Code,
    /// How long to wait before trying again. `Retry-After` says the same in whole seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// Where the statements of a follower that started from a snapshot begin, if it was asked for earlier ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_height: Option<u64>,
    /// Whether the node holds the transfer, if a look-up cannot be shown to be current.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pending: bool,
}

impl Problem {
    /// A problem whose `detail` says what is wrong and what to do.
    pub fn new(code: Code, detail: impl Into<String>) -> Self {
        let (status, name, title) = code.facts();
        let kind = format!("urn:tidewater:problem:{name}");
        Self {
            kind,
            title: title.to_owned(),
            status,
            detail: detail.into(),
            code,
            retry_after_ms: None,
            first_height: None,
            pending: false,
        }
    }

    /// Adds how long to wait.
    pub fn retry_after(self, wait: std::time::Duration) -> Self {
        Self { retry_after_ms: Some(wait.as_millis().try_into().unwrap_or(u64::MAX)), ..self }
    }
}

impl From<Code> for Problem {
    fn from(code: Code) -> Self {
        Self::new(code, code.advice())
    }
}
