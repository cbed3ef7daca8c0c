//! Checks each certificate's signatures once, however many receipts carry it.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_chain::{
    Aggregate, BlockId, Chain, Epoch, Hash, Header, Height, SignedSlice, Transfer, Verifier, Vote,
    VoteSignature,
};

use crate::Epochs;

/// The cache holds from one to two times this many aggregates, and as many tied blocks.
const GENERATION: usize = 4096;

/// A [`Verifier`] that remembers the aggregates that passed. A pairing costs a millisecond; the rest of a receipt
/// costs microseconds.
///
/// It remembers signatures, not blocks. So a forged proof of a block that is known to be final still fails.
#[derive(Debug)]
pub struct CachingVerifier {
    chain: Arc<Chain>,
    /// An online reader's, which say who has retired.
    epochs: Option<Arc<Epochs>>,
    /// Each entry names its committee, for a slot's can change when its epoch becomes known.
    passed: Recent<(Hash, Vote, Aggregate)>,
    /// Retired committees' blocks that a node has tied to a later one.
    tied: Recent<BlockId>,
}

/// The newer generation, then the older.
#[derive(Debug)]
struct Recent<T>(Mutex<[HashSet<T>; 2]>);

impl<T: Eq + std::hash::Hash> Recent<T> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn contains(&self, item: &T) -> bool {
        self.0.lock().iter().any(|generation| generation.contains(item))
    }

    fn insert(&self, item: T) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(item);
    }
}

impl CachingVerifier {
    /// An empty cache for `chain`.
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, epochs: None, passed: Recent::new(), tied: Recent::new() }
    }

    /// The same for one who asks nodes, and so can believe a committee between the announcement of its end and its boundary.
    pub fn following(epochs: Arc<Epochs>) -> Self {
        Self { epochs: Some(epochs.clone()), ..Self::new(epochs.chain().clone()) }
    }

    pub(crate) fn on_tied(&self, block: BlockId) {
        self.tied.insert(block);
    }

    pub(crate) fn on_certified(&self, header: &Header) {
        self.epochs.iter().for_each(|epochs| epochs.on_certified(header));
    }

    /// The block at `height` is proven final.
    pub(crate) fn on_final(&self, height: Height) {
        self.epochs.iter().for_each(|epochs| epochs.on_final(height));
    }
}

impl Verifier for CachingVerifier {
    fn chain(&self) -> &Chain {
        &self.chain
    }

    fn present(&self) -> &Epoch {
        self.epochs.as_ref().map_or_else(|| self.chain.present(), |epochs| epochs.present())
    }

    fn has_tied(&self, block: &BlockId) -> bool {
        self.tied.contains(block)
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        let key = (self.chain.committee(vote.slot()).id(), *vote, votes.clone());
        if self.passed.contains(&key) {
            return true;
        }
        if !self.chain.check_votes(vote, votes) {
            return false;
        }
        self.passed.insert(key);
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
