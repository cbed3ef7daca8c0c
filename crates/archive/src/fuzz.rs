//! The way in for a fuzzer.

use tidewater_chain::{Chain, Finality, FinalityProof, Hash};

use crate::catalogue::{Catalogue, Manifest, Part, Parts};
use crate::label::Label;

/// Reads `bytes` as a disk's label and as each of a peer's parcels, and does to them what is done before they are believed.
/// Says whether any decoder took them.
pub fn decode(bytes: &[u8], chain: &Chain) -> bool {
    let check = |catalogue: &Catalogue| {
        let again: Catalogue = borsh::from_slice(&encode(catalogue)).expect("what was written can be read");
        assert_eq!(again.manifest.digest(&chain.id()), catalogue.manifest.digest(&chain.id()));
        assert_eq!(again.grade(), catalogue.grade());
        catalogue.certificates.iter().flatten().for_each(|it| _ = it.verify(chain));
    };
    let parcel = |catalogue: Catalogue| {
        assert_eq!(encode(&catalogue), bytes, "a catalogue has one spelling");
        check(&catalogue);
    };
    [
        Label::decode(bytes, 0).map(|label| check(&label.catalogue)).is_ok(),
        borsh::from_slice(bytes).map(parcel).is_ok(),
        borsh::from_slice::<FinalityProof>(bytes).map(|proof| proof.verify(chain)).is_ok(),
    ]
    .contains(&true)
}

/// Both parcels, and both forms of a label.
pub fn seeds(proof: &FinalityProof) -> Vec<Vec<u8>> {
    let manifest = Manifest { headers: vec![proof.header; 2], first_keys: Vec::new(), root: Hash::ZERO };
    let certificates: Vec<Option<Finality>> = vec![None, Some(proof.finality.clone())];
    let catalogue = Catalogue { manifest, certificates };
    let part = Part { leaves: vec![Hash::ZERO], path: vec![Hash::ZERO] };
    let (epoch, share): (tidewater_chain::EpochNumber, crate::ShareId) = (1, 2);
    let others = Parts::from([(share + 1, part.clone())]);
    vec![
        encode(proof),
        encode(&catalogue),
        encode(&(&catalogue, &part)),
        encode(&(&catalogue, &part, epoch, share, others)),
    ]
}

fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}
