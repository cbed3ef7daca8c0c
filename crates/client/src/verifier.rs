//! Checks each certificate's signatures once, however many receipts carry it.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_chain::{Aggregate, Chain, Hash, SignedSlice, Transfer, Verifier, Vote, VoteSignature};

/// The cache holds from one to two times this many aggregates.
const GENERATION: usize = 4096;

/// A [`Verifier`] that remembers the aggregates that passed. A pairing costs a millisecond; the rest of a receipt
/// costs microseconds.
///
/// It remembers signatures, not blocks. So a forged proof of a block that is known to be final still fails, and
/// whatever passes here passes offline too.
#[derive(Debug)]
pub struct CachingVerifier {
    chain: Arc<Chain>,
    /// The newer generation, then the older. Each entry names its committee, for a slot's can change when its epoch becomes known.
    passed: Mutex<[HashSet<(Hash, Vote, Aggregate)>; 2]>,
}

impl CachingVerifier {
    /// An empty cache for `chain`.
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, passed: Mutex::default() }
    }
}

impl Verifier for CachingVerifier {
    fn chain(&self) -> &Chain {
        &self.chain
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        let key = (self.chain.committee(vote.slot()).id(), *vote, votes.clone());
        if self.passed.lock().iter().any(|generation| generation.contains(&key)) {
            return true;
        }
        if !self.chain.check_votes(vote, votes) {
            return false;
        }
        let [newer, older] = &mut *self.passed.lock();
        if newer.len() >= GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(key);
        true
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        self.chain.sum(signatures)
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        self.chain.check_slice(slice)
    }

    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        self.chain.check_transfers(transfers)
    }
}
