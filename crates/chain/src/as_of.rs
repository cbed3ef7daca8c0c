//! Checks proofs by another idea of who has retired than the chain's own.

use crate::{Aggregate, Chain, Epoch, SignedSlice, Transfer, Verifier, Vote, VoteSignature};

/// A [`Verifier`] for which a given epoch is the present one. It knows of no ties but those in the proofs.
pub struct AsOf<'a> {
    verifier: &'a dyn Verifier,
    chain: &'a Chain,
    present: &'a Epoch,
}

impl<'a> AsOf<'a> {
    /// The same as [`Self::latest`].
    pub fn now(verifier: &'a dyn Verifier) -> Self {
        Self::latest(verifier)
    }

    /// Every known change has taken effect, so what passes needs no renewal.
    pub fn latest(verifier: &'a dyn Verifier) -> Self {
        Self::within(verifier, verifier.chain())
    }

    /// The same for one who knows only `chain`, which has the first of the verifier's epochs.
    pub(crate) fn within(verifier: &'a dyn Verifier, chain: &'a Chain) -> Self {
        Self { verifier, chain, present: chain.latest_epoch() }
    }

    /// Nobody has retired, so retired keys pass. That is for a block which something else ties to the present.
    pub fn genesis(verifier: &'a dyn Verifier) -> Self {
        Self { present: verifier.chain().epoch_at(0), ..Self::latest(verifier) }
    }
}

impl Verifier for AsOf<'_> {
    fn chain(&self) -> &Chain {
        self.chain
    }

    fn present(&self) -> &Epoch {
        self.present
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
