//! The five kinds of certificate (white paper Table 6), and the two ways they prove finality (Definition 14).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, HistoryPath, ProofError, Signers, Slot, Verified, Verifier, Vote, VoteSignature, quorum,
};

/// Many validators' signatures over one vote, summed.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Aggregate {
    /// Who signed.
    pub signers: Signers,
    /// The sum of their signatures.
    pub signature: VoteSignature,
}

/// What a certificate certifies.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Claim {
    /// 80% cast notar votes: the block is final after one round.
    FastFinal(BlockId),
    /// 60% cast notar votes.
    Notar(BlockId),
    /// 60% cast notar or notar-fallback votes: the block may be built on.
    NotarFallback(BlockId),
    /// 60% cast skip or skip-fallback votes: the slot may be passed over. It is not yet skipped for good.
    Skip(Slot),
    /// 60% cast final votes: the slot's notarized block is final.
    Final(Slot),
}

impl Claim {
    /// The slot in question.
    pub fn slot(&self) -> Slot {
        self.vote().slot()
    }

    /// The share of the stake that must have voted.
    pub fn threshold_percent(&self) -> u64 {
        match self {
            Self::FastFinal(_) => quorum::ONE_ROUND,
            _ => quorum::CERTIFICATE,
        }
    }

    /// The vote that supports this claim.
    pub fn vote(&self) -> Vote {
        match *self {
            Self::FastFinal(block) | Self::Notar(block) | Self::NotarFallback(block) => Vote::Notar(block),
            Self::Skip(slot) => Vote::Skip(slot),
            Self::Final(slot) => Vote::Final(slot),
        }
    }

    /// The fallback vote that supports it too, if there is one.
    pub fn fallback_vote(&self) -> Option<Vote> {
        match *self {
            Self::NotarFallback(block) => Some(Vote::NotarFallback(block)),
            Self::Skip(slot) => Some(Vote::SkipFallback(slot)),
            _ => None,
        }
    }
}

/// A claim and the votes for it.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Certificate {
    /// What is certified.
    pub claim: Claim,
    /// Signatures over [`Claim::vote`].
    pub votes: Option<Aggregate>,
    /// Signatures over [`Claim::fallback_vote`].
    pub fallback_votes: Option<Aggregate>,
}

impl Certificate {
    /// Checks the stake and the signatures.
    pub fn verify(self, verifier: &dyn Verifier) -> Result<Verified<Self>, ProofError> {
        self.check(verifier).map(|()| Verified::assume(self))
    }

    /// Each vote that it has signatures for.
    pub fn parts(&self) -> impl Iterator<Item = (Vote, &Aggregate)> {
        let fallback = self.claim.fallback_vote().zip(self.fallback_votes.as_ref());
        self.votes.iter().map(|votes| (self.claim.vote(), votes)).chain(fallback)
    }

    fn check(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        let (chain, slot) = (verifier.chain(), self.claim.slot());
        chain.check_no_rival()?;
        let committee = chain.committee(slot);
        let mut parts = Vec::with_capacity(2);
        parts.extend(self.votes.as_ref().map(|votes| (self.claim.vote(), votes)));
        if let Some(votes) = &self.fallback_votes {
            parts.push((self.claim.fallback_vote().ok_or(ProofError::WrongCertificate)?, votes));
        }
        if !parts.iter().all(|(_, votes)| committee.knows(&votes.signers)) {
            return Err(chain.blame(slot, ProofError::UnknownSigner));
        }
        // A validator that cast both the vote and its fallback counts once.
        let voters: Signers = parts.iter().flat_map(|(_, votes)| votes.signers.iter()).collect();
        if !committee.reaches(committee.stake_of(&voters), self.claim.threshold_percent()) {
            return Err(chain.blame(slot, ProofError::TooLittleStake));
        }
        let signed = parts.iter().all(|(vote, votes)| verifier.check_votes(vote, votes));
        signed.then_some(()).ok_or_else(|| chain.blame(slot, ProofError::BadSignature))
    }
}

/// What makes a block final by itself.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[expect(clippy::large_enum_variant, reason = "there is one for each block, so a box would save nothing")]
pub enum Finality {
    /// A fast-finalization certificate.
    OneRound(Certificate),
    /// A finalization certificate names no block, so it comes with the slot's notarization.
    TwoRounds {
        /// Names the block.
        notarization: Certificate,
        /// Makes it final.
        finalization: Certificate,
    },
    /// A path to the root of history in a later change. It takes the place of certificates whose committee has retired.
    History(HistoryPath),
}

impl Finality {
    /// The block claimed to be final, if the certificates are of the right kinds and agree.
    pub fn block(&self) -> Option<BlockId> {
        match self {
            Self::OneRound(Certificate { claim: Claim::FastFinal(block), .. }) => Some(*block),
            Self::TwoRounds {
                notarization: Certificate { claim: Claim::Notar(block), .. },
                finalization,
            } => (finalization.claim == Claim::Final(block.slot)).then_some(*block),
            Self::History(path) => Some(path.block),
            _ => None,
        }
    }

    /// The one or two certificates. A path has none.
    pub fn certificates(&self) -> Vec<&Certificate> {
        match self {
            Self::OneRound(certificate) => vec![certificate],
            Self::TwoRounds { notarization, finalization } => vec![notarization, finalization],
            Self::History(_) => Vec::new(),
        }
    }

    /// Checks the certificates, and returns the block that they name. It does not ask whether their signers have retired, and
    /// refuses a path, which needs the block's header: [`crate::FinalityProof::verify`] does both.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<BlockId, ProofError> {
        let block =
            self.block().filter(|_| !matches!(self, Self::History(_))).ok_or(ProofError::WrongCertificate)?;
        self.certificates().into_iter().try_for_each(|certificate| certificate.check(verifier))?;
        Ok(block)
    }
}
