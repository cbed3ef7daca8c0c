//! The committee as its operators see it, and proposals to change it.

use serde::{Deserialize, Serialize};
use tidewater_chain::Hash;
use utoipa::ToSchema;

/// The answer of `POST /v1/proposals`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposalTaken {
    /// The proposal's hash, which its approvals have signed.
    pub proposal: Hash,
}

/// The answer of `GET /v1/members`. It is one node's view, and proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Members {
    /// The epoch of the next block.
    pub epoch: u32,
    /// Its last height, once a change is final.
    pub boundary_height: Option<u64>,
    /// The validators of that epoch and of the next, by member. One whose keys are being replaced has two rows.
    pub members: Vec<MemberStatus>,
}

/// One set of a member's keys, and how it is doing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    /// The member's number, which it keeps when its keys are replaced.
    pub member: u32,
    /// The validator index of these keys.
    pub id: u16,
    /// The name in its entry, which may be any text.
    pub name: String,
    /// The address in its entry, which may be any text.
    pub published_address: String,
    /// Its stake now, which is 0 if it is joining.
    pub stake: u64,
    /// Its stake after the boundary, if one is fixed. That is 0 if it is leaving.
    pub next_stake: Option<u64>,
    /// How many proofs this node keeps that these keys have signed two conflicting messages. It keeps only the first few.
    pub evidence: u32,
    /// What this node has seen of it.
    pub seen: Seen,
}

/// What a validator has seen of a member since its own start. A follower has seen nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Seen {
    /// Where it answers now, if it does.
    pub address: Option<String>,
    /// The newest version of the link protocol that both speak, while it answers. Release 0.1.0 speaks 4, 0.2.0 and 0.3.0 speak 5, and 0.4.0 speaks 6.
    pub link_version: Option<u16>,
    /// The time since it sent a vote here, or a new certificate had its vote.
    pub last_vote_ms: Option<u64>,
    /// The decided slots in which it was the leader.
    pub slots_led: u64,
    /// How many of those have no block.
    pub slots_missed: u64,
    /// The ids of the open intents in `/v1/status` that it is not known to say.
    #[serde(default)]
    pub missing_from: Vec<String>,
}
