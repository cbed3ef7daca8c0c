//! No input panics, no value has two encodings, and no damage leaves a proof standing.

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidewater_chain::*;

use crate::evidence::slice;
use crate::fixture::*;

/// Up to three bytes of `bytes` overwritten with ones from `alphabet`, which gets far deeper than noise.
fn damaged(bytes: Vec<u8>, alphabet: impl Strategy<Value = u8>) -> impl Strategy<Value = Vec<u8>> {
    vec((any::<Index>(), alphabet), 1..4).prop_map(move |changes| {
        edited(&bytes, |bytes| changes.iter().for_each(|(place, byte)| *place.get_mut(bytes) = *byte))
    })
}

fn damaged_json(value: impl serde::Serialize) -> impl Strategy<Value = Vec<u8>> {
    damaged(serde_json::to_vec(&value).unwrap(), prop_oneof![4 => b'0'..=b'9', 1 => any::<u8>()])
}

fn decode<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let mut rest = bytes;
    let value = T::deserialize(&mut rest).ok()?;
    assert_eq!(borsh::to_vec(&value).unwrap(), bytes[..bytes.len() - rest.len()]);
    Some(value)
}

fn finality() -> Finality {
    two_rounds(BLOCKS[0].id())
}

fn equivocation() -> Evidence {
    Evidence::Slices([slice(1, 0, false, 1), slice(1, 0, false, 2)])
}

proptest! {
    #[test]
    fn noise_proves_nothing(bytes in vec(prop_oneof![0..3u8, any::<u8>()], 0..400)) {
        prop_assert!(decode::<Certificate>(&bytes).is_none_or(|value| value.verify(chain()).is_err()));
        prop_assert!(decode::<Evidence>(&bytes).is_none_or(|value| value.verify(chain()).is_err()));
        prop_assert!(decode::<SignedVote>(&bytes).is_none_or(|value| !chain().check_vote(0, &value)));
        prop_assert!(decode::<SignedSlice>(&bytes).is_none_or(|value| !chain().check_slice(&value)));
        prop_assert!(Chain::from_json(&bytes).is_err());
    }

    #[test]
    fn any_160_bytes_are_one_transfer(bytes in any::<[u8; TRANSFER_BYTES]>()) {
        let transfer = Transfer::from_bytes(&bytes);
        prop_assert_eq!(transfer.to_bytes(), bytes);
        prop_assert_eq!(borsh::to_vec(&transfer).unwrap(), bytes);
        prop_assert_eq!(chain().check_transfers(&[transfer]), [false]);
    }

    #[test]
    fn damaged_certificates_fail(bytes in damaged(borsh::to_vec(&finality()).unwrap(), any::<u8>())) {
        prop_assert!(decode::<Finality>(&bytes).is_none_or(|f| f.verify(chain()).is_err() || f == finality()));
    }

    #[test]
    fn damaged_evidence_fails(bytes in damaged(borsh::to_vec(&equivocation()).unwrap(), any::<u8>())) {
        prop_assert!(decode::<Evidence>(&bytes).is_none_or(|e| e.verify(chain()).is_err() || e == equivocation()));
    }

    #[test]
    fn a_damaged_receipt_fails(json in damaged_json(receipt(proof(0, 2, two_rounds), 2))) {
        if let Ok(damaged) = serde_json::from_slice::<Receipt>(&json) {
            prop_assert!(damaged.verify(chain()).is_err() || damaged == receipt(proof(0, 2, two_rounds), 2));
        }
    }

    #[test]
    fn a_damaged_genesis_is_another_chain_or_none(json in damaged_json(chain().genesis())) {
        if let Some(other) = serde_json::from_slice(&json).ok().and_then(|genesis| Chain::reopen(genesis).ok()) {
            prop_assert_eq!(other.id() == chain().id(), other.genesis() == chain().genesis());
        }
    }

    #[test]
    fn any_place_in_any_block_can_be_asked_about(transfers: u32, index: u32, depth in 0..40usize) {
        let header = Header { transfers, ..*BLOCKS[0].header() };
        let verdict = header.check_inclusion(&BLOCKS[0].body().transfers()[0], index, &vec![Hash::ZERO; depth]);
        prop_assert_eq!(verdict, Err(ProofError::NotIncluded));
    }
}
