//! What a piece proves, and what a leader cannot get away with.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_chain::testing::{TestChain, validator_keys};
use tidewater_chain::{Evidence, Hash, KeySigner, SignedSlice, Signer, SliceHeader, Verifier};
use tidewater_rotor::{Assembler, CodedSlice, MAX_SLICES, Piece, Refusal, Time};

use crate::fixture::{Receiver, SLOT, TEST, leader, noise, pieces, slice};

fn is_forged(receiver: &mut Receiver, piece: &Piece) -> bool {
    matches!(receiver.take(piece), Err(Refusal::Forged))
}

#[test]
fn every_byte_of_a_piece_is_authenticated() {
    let pieces = pieces(&slice(0, false, 200));
    let bytes = borsh::to_vec(&pieces[5]).unwrap();
    // What a receiver has already checked must not make it lenient.
    for earlier in [&[][..], &[20], &[4], &[4, 6, 0, 8, 16]] {
        for (place, bit) in (0..bytes.len()).flat_map(|place| [(place, 0x01), (place, 0x80)]) {
            let mut changed = bytes.clone();
            changed[place] ^= bit;
            let Ok(changed) = borsh::from_slice::<Piece>(&changed) else { continue };
            let mut receiver = Receiver::new();
            receiver.take_all(earlier.iter().map(|&index| &pieces[index]));
            assert!(!receiver.relays(&changed), "byte {place} can be changed after {earlier:?}");
            assert!(receiver.relays(&pieces[5]), "a change of byte {place} shuts out the real piece");
        }
    }
}

#[test]
fn the_signature_binds_slot_index_last_flag_shape_and_root() {
    let changes: [fn(&mut SliceHeader); 6] = [
        |header| header.slot += 1,
        |header| header.index += 1,
        |header| header.last ^= true,
        |header| header.needed += 1,
        |header| header.piece_bytes += 2,
        |header| header.root.0[0] ^= 1,
    ];
    for change in changes {
        let mut piece = slice(0, false, 200).piece(0);
        change(&mut piece.slice.header);
        assert!(!TEST.chain.check_slice(&piece.slice));
        assert!(is_forged(&mut Receiver::new(), &piece));
    }
}

#[test]
fn the_signature_binds_the_chain_and_the_leader() {
    let leader = TEST.chain.leader(SLOT);
    let other_chain = KeySigner::new(TestChain::new(&[2; 4]).chain.id(), validator_keys(leader));
    for signer in [other_chain, TEST.signer((leader + 1) % 4)] {
        let piece = CodedSlice::encode(SLOT, 0, false, noise(200, 0), &signer).piece(0);
        assert!(is_forged(&mut Receiver::new(), &piece));
    }
}

#[test]
fn a_path_has_an_exact_length() {
    let (coded, mut receiver) = (slice(0, false, 200), Receiver::new());
    for index in [0, 1] {
        let (mut short, mut long) = (coded.piece(index), coded.piece(index));
        short.path.pop();
        long.path.push(Hash::ZERO);
        assert!(is_forged(&mut receiver, &short) && is_forged(&mut receiver, &long));
        receiver.take(&coded.piece(index)).unwrap();
    }
}

#[test]
fn an_inner_node_cannot_pass_for_a_piece() {
    let coded = slice(0, false, 8 * 64);
    let (first, second) = (coded.piece(0), coded.piece(1));
    let data = [second.path[0].0, first.path[0].0].concat().into();
    let inner = Piece { data, path: first.path[1..].to_vec(), ..first };
    assert!(is_forged(&mut Receiver::new(), &inner));
}

#[test]
fn an_index_beyond_the_slice_is_forged() {
    let mut piece = slice(0, false, 200).piece(0);
    piece.index = 32;
    assert!(is_forged(&mut Receiver::new(), &piece));
}

#[test]
fn a_signed_header_of_an_illegal_shape_is_refused() {
    let piece = slice(0, false, 200).piece(0);
    let header = piece.slice.header;
    let needed = [0, 7, 129, 255].map(|needed| SliceHeader { needed, ..header });
    let sizes = [0, 25, 1026].map(|piece_bytes| SliceHeader { piece_bytes, ..header });
    for header in needed.into_iter().chain(sizes).chain([SliceHeader { index: MAX_SLICES, ..header }]) {
        assert!(is_forged(
            &mut Receiver::new(),
            &Piece { slice: leader().sign_slice(header), ..piece.clone() }
        ));
    }
}

#[test]
fn a_leader_cannot_make_us_hold_more_than_two_full_blocks() {
    let (piece, mut receiver) = (slice(0, false, 128 * 1024).piece(0), Receiver::new());
    let taken = (0..MAX_SLICES).filter(|&index| {
        let slice = leader().sign_slice(SliceHeader { index, ..piece.slice.header });
        receiver.take(&Piece { slice, ..piece.clone() }).is_ok()
    });
    assert_eq!(taken.count(), 72, "9 MB");
}

fn evidence_from(first: &CodedSlice, second: &CodedSlice) -> Evidence {
    let mut receiver = Receiver::new();
    receiver.take(&first.piece(0)).unwrap();
    let Err(Refusal::Equivocation(evidence)) = receiver.take(&second.piece(1)) else { panic!("no evidence") };
    assert!(matches!(receiver.take(&second.piece(2)), Err(Refusal::Unwanted)), "it is reported once");
    assert!(!receiver.relays(&second.piece(3)));
    let coded = receiver.take_all(&pieces(first)).unwrap().run().unwrap();
    assert_eq!(coded.payload(), first.payload(), "the two are not mixed");
    *evidence
}

fn assert_convicts(one: &CodedSlice, other: &CodedSlice) {
    for evidence in [evidence_from(one, other), evidence_from(other, one)] {
        assert_eq!(evidence.verify(&*TEST.chain), Ok(TEST.chain.leader(SLOT)));
    }
}

#[test]
fn two_roots_for_one_slice_are_evidence() {
    assert_convicts(&slice(0, false, 200), &slice(0, false, 300));
}

#[test]
fn a_difference_in_the_last_flag_alone_is_evidence() {
    assert_convicts(&slice(0, false, 200), &slice(0, true, 200));
}

#[test]
fn a_slice_beyond_the_last_is_evidence() {
    assert_convicts(&slice(1, true, 200), &slice(2, false, 200));
    assert_convicts(&slice(1, true, 200), &slice(5, true, 200));
}

#[test]
fn a_forgery_does_not_frame_the_leader() {
    let (coded, mut receiver) = (slice(0, false, 200), Receiver::new());
    receiver.take(&coded.piece(0)).unwrap();
    let mut framed = coded.piece(1);
    framed.slice.header.last = true;
    assert!(is_forged(&mut receiver, &framed));
}

/// Stands for a leader that signs with fresh nonces: whatever its first byte, a signature is as good as the real one.
#[derive(Default)]
struct ManySignatures {
    checks: AtomicUsize,
}

impl Verifier for ManySignatures {
    fn chain(&self) -> &tidewater_chain::Chain {
        &TEST.chain
    }

    fn sum(&self, _: &[tidewater_chain::VoteSignature]) -> Option<tidewater_chain::VoteSignature> {
        None
    }

    fn check_votes(&self, _: &tidewater_chain::Vote, _: &tidewater_chain::Aggregate) -> bool {
        false
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        self.checks.fetch_add(1, Ordering::Relaxed);
        slice.signature.0[1..] == leader().sign_slice(slice.header).signature.0[1..]
    }

    fn check_transfers(&self, _: &[tidewater_chain::Transfer]) -> Vec<bool> {
        Vec::new()
    }
}

#[test]
fn many_signatures_over_one_header_neither_split_its_pieces_nor_cost_a_check_each() {
    let (mut assembler, verifier) = (Assembler::new(0), ManySignatures::default());
    assembler.set_live(SLOT..=SLOT);
    let rebuilds = pieces(&slice(0, false, 200)).into_iter().filter_map(|mut piece| {
        piece.slice.signature.0[0] = piece.index;
        assembler.insert(Time::ZERO, &piece, false, &verifier).unwrap().rebuild
    });
    assert_eq!(rebuilds.count(), 1);
    assert_eq!(verifier.checks.into_inner(), 1);
}
