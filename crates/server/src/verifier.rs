//! Checks each transfer's signature once, however often it comes: from a client, again after "busy", from a
//! forwarder, and at last in a block.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tidewater_chain::{
    Aggregate, Chain, Hash, SignedSlice, Slot, Transfer, ValidatorId, Verifier, Vote, VoteSignature,
};

/// From one to two times this many transfers are remembered, in 11 MB: more than a leader is sent in its window.
const GENERATION: usize = 7 << 14;

/// The start of a signature. It only says where to look, so that a transfer that was never seen costs no hashing.
type Tag = u64;

/// A [`Verifier`] that remembers the leaves of the transfers that passed. A leaf covers every byte of a transfer, its
/// signature included.
pub struct RememberingVerifier {
    pub(crate) chain: Arc<Chain>,
    /// The newer generation, then the older.
    passed: Mutex<[HashMap<Tag, Hash>; 2]>,
}

impl RememberingVerifier {
    /// One that remembers nothing yet.
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, passed: Mutex::default() }
    }

    /// For each transfer whether it has passed before, and those that have not.
    fn recall(&self, transfers: &[Transfer]) -> (Vec<bool>, Vec<Transfer>) {
        let leaves: Vec<_> = {
            let passed = self.passed.lock();
            let leaf = |transfer| passed.iter().find_map(|leaves| leaves.get(&tag(transfer)).copied());
            transfers.iter().map(leaf).collect()
        };
        let (mut known, mut unknown) = (Vec::with_capacity(leaves.len()), Vec::with_capacity(leaves.len()));
        for (transfer, leaf) in transfers.iter().zip(leaves) {
            let is_known = leaf.is_some_and(|leaf| leaf == transfer.leaf());
            known.push(is_known);
            unknown.extend((!is_known).then_some(transfer));
        }
        (known, unknown)
    }

    fn remember(&self, leaves: Vec<(Tag, Hash)>) {
        let [newer, older] = &mut *self.passed.lock();
        if newer.len() + leaves.len() > GENERATION {
            std::mem::swap(newer, older);
            newer.clear();
        }
        newer.extend(leaves);
    }
}

fn tag(transfer: &Transfer) -> Tag {
    Tag::from_le_bytes(*transfer.signature.0.first_chunk().expect("a signature has 64 bytes"))
}

impl Verifier for RememberingVerifier {
    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        let (mut verdicts, unknown) = self.recall(transfers);
        let signed = self.chain.check_transfers(&unknown);
        let passed = unknown.iter().zip(&signed).filter(|(_, signed)| **signed);
        self.remember(passed.map(|(transfer, _)| (tag(transfer), transfer.leaf())).collect());
        verdicts
            .iter_mut()
            .filter(|known| !**known)
            .zip(signed)
            .for_each(|(verdict, signed)| *verdict = signed);
        verdicts
    }

    /// This is asked of blocks, whose transfers seldom come again, so they are not remembered.
    fn check_all_transfers(&self, transfers: &[Transfer]) -> bool {
        self.chain.check_all_transfers(&self.recall(transfers).1)
    }

    fn chain(&self) -> &Chain {
        &self.chain
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        self.chain.sum(signatures)
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        self.chain.check_votes(vote, votes)
    }

    fn find_bad_attestations(
        &self,
        slot: Slot,
        digest: &Hash,
        signatures: &[(ValidatorId, VoteSignature)],
    ) -> Vec<ValidatorId> {
        self.chain.find_bad_attestations(slot, digest, signatures)
    }

    fn find_bad_votes(
        &self,
        vote: &Vote,
        signatures: &[(ValidatorId, VoteSignature)],
        limit: usize,
    ) -> Vec<ValidatorId> {
        self.chain.find_bad_votes(vote, signatures, limit)
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        self.chain.check_slice(slice)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn only_the_very_bytes_that_passed_are_excused() {
        let test = TestChain::new(&[1]);
        let verifier = RememberingVerifier::new(test.chain.clone());
        let [seen, fresh] = [1, 2].map(|reference| test.transfer(0, 1, 5, reference, 9));
        assert_eq!(verifier.check_transfers(&[seen]), [true]);
        assert_eq!(verifier.recall(&[fresh, seen]), (vec![false, true], vec![fresh]));
        assert!(verifier.check_all_transfers(&[seen]) && verifier.check_all_transfers(&[seen, fresh]));

        for at in 0..seen.to_bytes().len() {
            let mut bytes = seen.to_bytes();
            bytes[at] ^= 1;
            let forged = Transfer::from_bytes(&bytes);
            assert_eq!(verifier.check_transfers(&[seen, forged, fresh, forged]), [true, false, true, false]);
            assert!(!verifier.check_all_transfers(&[seen, forged]), "byte {at}");
        }
    }

    #[test]
    fn the_oldest_are_forgotten() {
        let verifier = RememberingVerifier::new(TestChain::new(&[1]).chain);
        (0..5 * GENERATION as Tag / 2).for_each(|tag| verifier.remember(vec![(tag, Hash::ZERO)]));
        let passed = verifier.passed.lock();
        assert_eq!(passed.each_ref().map(HashMap::len), [GENERATION / 2, GENERATION]);
    }
}
