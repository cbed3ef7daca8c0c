//! Proof that a validator said two things that no correct validator says.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Chain, Entry, ProofError, Seal, SignedSlice, SignedVote, Slot, ValidatorId, Verifier};

/// Two conflicting signed messages.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Evidence {
    /// Two votes for which [`crate::Vote::conflicts_with`] holds.
    Votes {
        /// Who signed both.
        voter: ValidatorId,
        /// The votes.
        votes: [SignedVote; 2],
    },
    /// Two different slices in one place, or a slice beyond the one marked last.
    Slices([SignedSlice; 2]),
    /// Seals of two different blocks in one slot.
    Seals([Seal; 2]),
}

impl Evidence {
    /// The slot in which it happened.
    pub fn slot(&self) -> Slot {
        match self {
            Self::Votes { votes, .. } => votes[0].vote.slot(),
            Self::Slices(slices) => slices[0].header.slot,
            Self::Seals(seals) => seals[0].block.slot,
        }
    }

    /// Who is accused. [`crate::Committee::member`] of the slot's committee says whose keys those were.
    pub fn culprit(&self, chain: &Chain) -> ValidatorId {
        match self {
            Self::Votes { voter, .. } => *voter,
            Self::Slices(_) | Self::Seals(_) => chain.leader(self.slot()),
        }
    }

    /// The keys that are accused. In another epoch their index may be another's.
    pub fn accused<'a>(&self, chain: &'a Chain) -> Option<&'a Entry> {
        chain.committee(self.slot()).entry(self.culprit(chain))
    }

    /// Whether the two messages conflict, whoever signed them.
    pub fn conflicts(&self) -> bool {
        match self {
            Self::Votes { votes: [a, b], .. } => a.vote.conflicts_with(&b.vote),
            Self::Seals([a, b]) => a.block.slot == b.block.slot && a.block != b.block,
            Self::Slices([a, b]) => {
                let (a, b) = (a.header, b.header);
                let beyond_last = (a.last && b.index > a.index) || (b.last && a.index > b.index);
                a.slot == b.slot && a != b && (a.index == b.index || beyond_last)
            }
        }
    }

    /// Checks the conflict and both signatures, and returns the culprit.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<ValidatorId, ProofError> {
        verifier.chain().check_no_rival()?;
        if !self.conflicts() {
            return Err(ProofError::NoConflict);
        }
        let signed = match self {
            Self::Votes { voter, votes } => votes.iter().all(|vote| verifier.check_vote(*voter, vote)),
            Self::Slices(slices) => slices.iter().all(|slice| verifier.check_slice(slice)),
            Self::Seals(seals) => seals.iter().all(|seal| verifier.check_seal(seal)),
        };
        let chain = verifier.chain();
        signed.then(|| self.culprit(chain)).ok_or_else(|| chain.blame(self.slot(), ProofError::BadSignature))
    }
}
