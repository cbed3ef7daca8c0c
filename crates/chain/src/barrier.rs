//! A read barrier that cannot be replayed, for its validator has signed it together with the reader's random challenge.

use serde::{Deserialize, Serialize};
use tidewater_ed25519::Signed;

use crate::{Chain, Domain, Hash, Height, Signature, SliceKey, ValidatorKeys, quorum};

/// A validator's word that no block was final above `height` when it was given a challenge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SignedBarrier {
    /// The height of the barrier.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub height: Height,
    /// The validator's slice key.
    pub key: SliceKey,
    /// Its signature over the challenge and the height.
    pub signature: Signature,
}

impl SignedBarrier {
    /// Only for a barrier that was begun after the `challenge` came.
    pub fn new(chain_id: &Hash, keys: &ValidatorKeys, challenge: &Hash, height: Height) -> Self {
        let signature = Signature(keys.slice.sign(&Domain::Barrier.message(chain_id, &(challenge, height))));
        Self { height, key: SliceKey(keys.slice.public_key()), signature }
    }

    fn answers(&self, chain_id: &Hash, challenge: &Hash) -> bool {
        let message = Domain::Barrier.message(chain_id, &(challenge, self.height));
        tidewater_ed25519::verify(&Signed {
            key: &self.key.0,
            message: &message,
            signature: &self.signature.0,
        })
    }
}

impl Chain {
    /// The lowest height that no block was final above when `challenge` was made, if these `barriers` prove one. It takes a
    /// certificate's worth of stake at or below that height. A fifth would include an honest validator, but only in its own time.
    pub fn attested_height<'a>(
        &self,
        challenge: &Hash,
        barriers: impl IntoIterator<Item = &'a SignedBarrier>,
    ) -> Option<Height> {
        let valid = Vec::from_iter(barriers.into_iter().filter(|it| it.answers(&self.id(), challenge)));
        let is_attested = |&height: &Height| {
            let committee = &self.epoch_at_height(height).committee;
            let has_signed = |key| valid.iter().any(|it| it.key == key && it.height <= height);
            let signers = committee.entries().filter(|(_, entry)| has_signed(entry.slice_key));
            committee.reaches(signers.map(|(id, _)| committee.stake(id)).sum(), quorum::CERTIFICATE)
        };
        valid.iter().map(|it| it.height).filter(is_attested).min()
    }
}

#[test]
fn a_height_is_attested_only_by_three_fifths_of_the_stake_and_only_for_its_challenge() {
    let test = crate::testing::TestChain::new(&[30, 29, 1, 40]);
    let (chain, challenge) = (&test.chain, Hash([1; 32]));
    let sign =
        |id, height| SignedBarrier::new(&chain.id(), &crate::testing::validator_keys(id), &challenge, height);
    let attested = |barriers: &[SignedBarrier]| chain.attested_height(&challenge, barriers);
    let stranger = SignedBarrier::new(&chain.id(), &ValidatorKeys::from_seed(&[99; 32]), &challenge, 5);
    assert_eq!(attested(&[sign(0, 5), sign(0, 5), sign(0, 4), sign(1, 5), stranger]), None);
    assert_eq!(attested(&[sign(0, 5), sign(1, 5), sign(2, 7), sign(3, 9)]), Some(7));
    assert_eq!(attested(&[sign(0, 5), SignedBarrier { height: 5, ..sign(3, 9) }]), None);
    assert_eq!(chain.attested_height(&Hash([2; 32]), &[sign(0, 9), sign(3, 9)]), None);
}
