//! Checks proofs by another idea of who has retired than the chain's own.

use crate::{Aggregate, Chain, Epoch, Header, SignedSlice, Transfer, Verifier, Vote, VoteSignature};

/// A [`Verifier`] for which a given epoch is the present one. It knows of no ties but those in the proofs.
pub struct AsOf<'a> {
    verifier: &'a dyn Verifier,
    present: &'a Epoch,
    heeds_dates: bool,
}

impl<'a> AsOf<'a> {
    /// Every known change has taken effect, unless [its boundary is yet to come](Chain::is_boundary_to_come). That is for an
    /// offline check, which can ask nobody.
    pub fn now(verifier: &'a dyn Verifier) -> Self {
        Self { heeds_dates: true, ..Self::latest(verifier) }
    }

    /// Every known change has taken effect, so what passes needs no renewal.
    pub fn latest(verifier: &'a dyn Verifier) -> Self {
        Self { verifier, present: verifier.chain().latest_epoch(), heeds_dates: false }
    }

    /// Nobody has retired, so retired keys pass. That is for a block which something else ties to the present.
    pub fn genesis(verifier: &'a dyn Verifier) -> Self {
        Self { verifier, present: verifier.chain().epoch_at(0), heeds_dates: false }
    }
}

impl Verifier for AsOf<'_> {
    fn chain(&self) -> &Chain {
        self.verifier.chain()
    }

    fn present(&self) -> &Epoch {
        self.present
    }

    fn is_too_soon(&self, certified: &Header) -> bool {
        self.heeds_dates && self.chain().is_boundary_to_come(certified)
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        self.verifier.sum(signatures)
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        self.verifier.check_votes(vote, votes)
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        self.verifier.check_slice(slice)
    }

    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        self.verifier.check_transfers(transfers)
    }
}
