//! Answers about accounts, slots, validators and their conduct.

use serde::{Deserialize, Serialize};
use tidewater_chain::{Address, Certificate, Entry, Epoch, Evidence, FinalityProof, Hash, Header};
use utoipa::ToSchema;

/// The answer of `GET /v1/accounts/{address}`. It carries no proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The account.
    pub address: Address,
    /// What it holds. An account that has never been used holds 0.
    #[serde(with = "tidewater_chain::decimal")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub balance: u64,
    /// The height of the final block after which that was so.
    pub height: u64,
    /// Whether the guardian has frozen it. It is left out if not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub frozen: bool,
}

/// The answer of `GET /v1/slots/{slot}`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum SlotStatus {
    /// The slot has a final block.
    Final {
        /// The slot.
        slot: u64,
        /// The proof of its block.
        proof: FinalityProof,
    },
    /// No block of the slot will ever be final.
    Skipped {
        /// The slot.
        slot: u64,
        /// The proof of the final block whose parent link passes over it.
        proof: FinalityProof,
    },
    /// This validator has no final block at or beyond the slot. A skip certificate alone decides nothing.
    Undecided {
        /// The slot.
        slot: u64,
    },
}

/// The answer of `GET /v1/validators`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Validators {
    /// The epoch of the next block, whose committee this is.
    #[serde(default)]
    pub epoch: u32,
    /// All the stake.
    pub total_stake: u64,
    /// The validators, by id.
    pub validators: Vec<ValidatorInfo>,
}

/// A member of the committee.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorInfo {
    /// Its validator index. That is its place in the genesis, if it has one.
    pub id: u16,
    /// Its voting weight.
    pub stake: u64,
    /// Its name, address and keys.
    pub entry: Entry,
}

impl From<&Epoch> for Validators {
    fn from(Epoch { number, committee, .. }: &Epoch) -> Self {
        let info =
            |id| Some(ValidatorInfo { id, stake: committee.stake(id), entry: committee.entry(id)?.clone() });
        Self {
            epoch: *number,
            total_stake: committee.total(),
            validators: committee.ids().filter_map(info).collect(),
        }
    }
}

/// The answer of `GET /v1/evidence`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceList {
    /// Pairs of conflicting signed messages.
    pub evidence: Vec<Evidence>,
}

/// A line of `GET /v1/events`: what the validator sees, as it happens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// It formed or received a certificate.
    Certificate {
        /// The certificate.
        certificate: Certificate,
    },
    /// A block became final.
    Final {
        /// The block's header.
        header: Header,
        /// Its hash.
        hash: Hash,
        /// The rounds of voting behind the certificates that made it final: 1 or 2.
        rounds: u8,
        /// Whether those were its own certificates, not a descendant's.
        direct: bool,
        /// The time from when this validator could rebuild the block until now, if it saw it live.
        finality_ms: Option<u64>,
    },
}
