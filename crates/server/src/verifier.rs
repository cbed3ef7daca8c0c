//! Checks each transfer's signature once, however often it comes: from a client, again after "busy", from a
//! forwarder, and at last in a block.

use std::borrow::Cow;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tidewater_chain::{
    Aggregate, Chain, Hash, Signature, SignedSlice, Slot, Transfer, ValidatorId, Verifier, Vote,
    VoteSignature,
};

/// From one to two times this many transfers are remembered, in 19 MB: more than a leader is sent in its window.
const GENERATION: usize = 7 << 14;

/// The start of a signature. It only says where to look, so that a transfer that was never seen costs no hashing.
type Tag = u64;

/// A transfer's leaf, which covers every byte of it, and its signature's `S`, which a half lacks.
type Passed = (Hash, [u8; 32]);

/// A [`Verifier`] that remembers the transfers that passed.
pub struct RememberingVerifier {
    pub(crate) chain: Arc<Chain>,
    /// The newer generation, then the older.
    passed: Mutex<[HashMap<Tag, Passed>; 2]>,
}

impl RememberingVerifier {
    /// One that remembers nothing yet.
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, passed: Mutex::default() }
    }

    /// Whether each transfer is well signed. Each comes with its own leaf.
    pub(crate) fn check(&self, transfers: &[Transfer], leaves: &[Hash]) -> Vec<bool> {
        let mut verdicts = self.recall(transfers, |place| leaves[place]);
        let fresh = Vec::from_iter((0..transfers.len()).filter(|&place| !verdicts[place]));
        let signed = self.chain.check_transfers(&unknown(transfers, &verdicts));
        fresh.iter().zip(signed).for_each(|(&place, signed)| verdicts[place] = signed);
        let passed = fresh.into_iter().filter(|&place| verdicts[place]);
        let entry = |place: usize| {
            (tag(&transfers[place]), (leaves[place], transfers[place].signature.0.as_chunks().0[1]))
        };
        self.remember(passed.map(entry).collect());
        verdicts
    }

    /// For each transfer whether it has passed before. It asks for the `leaf` only of those that may have.
    fn recall(&self, transfers: &[Transfer], leaf: impl Fn(usize) -> Hash) -> Vec<bool> {
        let held = self.look_up(transfers).into_iter().enumerate();
        held.map(|(place, held)| held.is_some_and(|(held, _)| held == leaf(place))).collect()
    }

    fn look_up(&self, transfers: &[Transfer]) -> Vec<Option<Passed>> {
        let passed = self.passed.lock();
        let held = |transfer| passed.iter().find_map(|leaves| leaves.get(&tag(transfer)).copied());
        transfers.iter().map(held).collect()
    }

    fn remember(&self, leaves: Vec<(Tag, Passed)>) {
        let [newer, older] = &mut *self.passed.lock();
        if newer.len() + leaves.len() > GENERATION {
            std::mem::swap(newer, older);
            newer.clear();
        }
        newer.extend(leaves);
    }
}

fn unknown<'a>(transfers: &'a [Transfer], known: &[bool]) -> Cow<'a, [Transfer]> {
    match known.contains(&true) {
        true => transfers.iter().zip(known).filter(|(_, known)| !**known).map(|(it, _)| *it).collect(),
        false => transfers.into(),
    }
}

fn tag(transfer: &Transfer) -> Tag {
    Tag::from_le_bytes(*transfer.signature.0.first_chunk().expect("a signature has 64 bytes"))
}

impl Verifier for RememberingVerifier {
    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        self.check(transfers, &Transfer::leaves(transfers))
    }

    /// This is asked of blocks, whose transfers seldom come again, so they are not remembered.
    fn check_all_transfers(&self, transfers: &[Transfer]) -> bool {
        let known = self.recall(transfers, |place| transfers[place].leaf());
        self.chain.check_all_transfers(&unknown(transfers, &known))
    }

    fn passed_signatures(&self, halves: &[Transfer]) -> Vec<Option<Signature>> {
        let whole = |(held, mut transfer): (Option<Passed>, Transfer)| {
            let (leaf, s) = held?;
            transfer.signature.0.as_chunks_mut().0[1] = s;
            (transfer.leaf() == leaf).then_some(transfer.signature)
        };
        self.look_up(halves).into_iter().zip(halves.iter().copied()).map(whole).collect()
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
        assert_eq!(verifier.recall(&[fresh, seen], |place| [fresh, seen][place].leaf()), [false, true]);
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
    fn a_half_is_excused_only_with_the_payment_that_passed() {
        let test = TestChain::new(&[1]);
        let verifier = RememberingVerifier::new(test.chain.clone());
        let [seen, fresh] = [1, 2].map(|reference| test.transfer(0, 1, 5, reference, 9));
        assert_eq!(verifier.check_transfers(&[seen]), [true]);
        let run = test.halved(&[seen, fresh]);
        assert_eq!(verifier.passed_signatures(&run), [Some(seen.signature), None]);
        assert!(verifier.check_run(&run));
        let forged = Transfer { payment: test.transfer(0, 1, 6, 1, 9).payment, ..seen };
        assert!(!verifier.check_run(&test.halved(&[forged, fresh])));
    }

    #[test]
    fn the_oldest_are_forgotten() {
        let verifier = RememberingVerifier::new(TestChain::new(&[1]).chain);
        (0..5 * GENERATION as Tag / 2).for_each(|tag| verifier.remember(vec![(tag, (Hash::ZERO, [0; 32]))]));
        let passed = verifier.passed.lock();
        assert_eq!(passed.each_ref().map(HashMap::len), [GENERATION / 2, GENERATION]);
    }
}
