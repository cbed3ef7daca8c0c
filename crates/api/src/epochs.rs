//! The changes by which a reader follows the committee.

use serde::{Deserialize, Serialize};
use tidewater_chain::{Chain, EpochChangeProof, EpochNumber};
use utoipa::{IntoParams, ToSchema};

/// A page ends once its proposals hold so many changes in all. That keeps it to a few hundred kilobytes.
const PAGE_CHANGES: usize = 128;

/// The query of `GET /v1/epochs`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EpochsQuery {
    /// The first epoch whose change is wanted: 1 by default.
    pub from: Option<u32>,
}

/// The answer of `GET /v1/epochs`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochsPage {
    /// The proofs of consecutive epoch changes. The chain's latest may be of an epoch that has yet to begin.
    pub proofs: Vec<EpochChangeProof>,
    /// Whether the node has later ones.
    pub more: bool,
}

impl EpochsPage {
    /// The page of `chain` that begins with the change to epoch `from`.
    pub fn of(chain: &Chain, from: EpochNumber) -> Self {
        let mut rest = (u64::from(from.max(1))..).map_while(|number| chain.epoch(number)?.proof.as_deref());
        let (mut proofs, mut changes) = (Vec::new(), 0);
        while changes < PAGE_CHANGES
            && let Some(proof) = rest.next()
        {
            changes += proof.change.approved.proposal.changes.len();
            proofs.push(proof.clone());
        }
        Self { proofs, more: rest.next().is_some() }
    }
}
