//! What a piece proves, and what a leader cannot get away with.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_chain::testing::{TestChain, validator_keys};
use tidewater_chain::{Evidence, KeySigner, SLOTS_PER_EPOCH, SignedSlice, Signer, SliceHeader, Verifier};
use tidewater_rotor::{
    Assembler, CodedSlice, MAX_PIECE_BYTES, MAX_SLICES, Piece, PieceRequest, Redundancy, Refusal, Time, Via,
};

use crate::fixture::{FULL, Receiver, SLOT, TEST, leader, noise, pieces, slice};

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
    let changes: [fn(&mut SliceHeader); 7] = [
        |header| header.slot += 1,
        |header| header.index += 1,
        |header| header.last ^= true,
        |header| header.needed += 1,
        |header| header.spare += 1,
        |header| header.piece_bytes += 2,
        |header| header.root.0[0] ^= 1,
    ];
    for change in changes {
        let piece = slice(0, false, 200).piece(0);
        let mut signed = piece.slice;
        change(&mut signed.header);
        assert!(!TEST.chain.check_slice(&signed));
        // Only a change of path or data gives a piece another root.
        let changed = piece.altered(|parts| {
            parts.path[0][0] ^= u8::from(signed.header.root != parts.slice.header.root);
            parts.slice = signed;
        });
        assert!(is_forged(&mut Receiver::new(), &changed));
    }
}

#[test]
fn the_signature_binds_the_chain_and_the_leader() {
    let leader = TEST.chain.leader(SLOT);
    let other_chain = KeySigner::new(TestChain::new(&[2; 4]).chain, validator_keys(leader));
    for signer in [other_chain, TEST.signer((leader + 1) % 4)] {
        let piece = CodedSlice::encode(SLOT, 0, false, noise(200, 0), Redundancy::MOST, &signer).piece(0);
        assert!(is_forged(&mut Receiver::new(), &piece));
    }
}

#[test]
fn a_path_has_an_exact_length() {
    let (coded, mut receiver) = (slice(0, false, 200), Receiver::new());
    for index in [0, 1] {
        let short = coded.piece(index).altered(|parts| parts.path.truncate(4));
        let long = coded.piece(index).altered(|parts| parts.path.push([0; 16]));
        assert!(is_forged(&mut receiver, &short) && is_forged(&mut receiver, &long));
        receiver.take(&coded.piece(index)).unwrap();
    }
}

#[test]
fn an_inner_node_cannot_pass_for_a_piece() {
    let coded = slice(0, false, 8 * 32);
    let (first, second) = (coded.piece(0), coded.piece(1));
    let data = [second.path[0], first.path[0]].concat().into();
    let inner = first.altered(|parts| (parts.data, parts.path) = (data, first.path[1..].to_vec()));
    assert!(is_forged(&mut Receiver::new(), &inner));
}

#[test]
fn an_index_beyond_the_slice_is_forged() {
    let piece = slice(0, false, 200).piece(0).altered(|parts| parts.index = 32);
    assert!(is_forged(&mut Receiver::new(), &piece));
}

/// The first of pieces that are all that `header` says, and signed.
fn signed_as(header: SliceHeader) -> Piece {
    let data = vec![vec![0; header.piece_bytes.into()].into(); header.pieces()];
    Piece::sign_all(header, &data, &leader()).swap_remove(0)
}

#[test]
fn a_signed_header_of_an_illegal_shape_is_refused() {
    let header = slice(0, false, 200).slice().header;
    assert!(Receiver::new().take(&signed_as(header)).is_ok());
    let codes = [(0, 24), (7, 24), (129, 127), (255, 128), (8, 23), (8, 25), (127, 63), (127, 128)];
    let codes = codes.map(|(needed, spare)| SliceHeader { needed, spare, ..header });
    let sizes = [0, 25, MAX_PIECE_BYTES as u16 + 2].map(|piece_bytes| SliceHeader { piece_bytes, ..header });
    for header in codes.into_iter().chain(sizes).chain([SliceHeader { index: MAX_SLICES, ..header }]) {
        assert!(is_forged(&mut Receiver::new(), &signed_as(header)), "{header:?}");
    }
}

#[test]
fn a_leader_cannot_make_us_hold_much_more_than_a_full_block() {
    let header = SliceHeader { piece_bytes: 1024, ..slice(0, false, FULL).slice().header };
    let mut receiver = Receiver::new();
    let taken =
        (0..MAX_SLICES).filter(|&index| receiver.take(&signed_as(SliceHeader { index, ..header })).is_ok());
    assert_eq!(taken.count(), 36, "4.5 MB");
}

#[test]
fn the_same_data_has_other_hashes_in_every_slot_slice_and_place() {
    let header = slice(0, false, 200).slice().header;
    let headers = [header, SliceHeader { slot: 2, ..header }, SliceHeader { index: 1, ..header }];
    let pieces = headers.map(|header| Piece::sign_all(header, &vec![vec![0; 26].into(); 32], &leader()));
    let nodes: BTreeSet<_> = pieces.iter().flatten().flat_map(|piece| piece.path.clone()).collect();
    assert_eq!(nodes.len(), 3 * 62);
}

#[test]
fn a_repair_passes_on_only_the_signature_that_was_checked() {
    let (coded, mut receiver) = (slice(0, false, 200), Receiver::new());
    receiver.take_all(&[coded.piece(0), coded.piece(1).altered(|parts| parts.slice.signature.0[0] ^= 1)]);
    let request = PieceRequest { slot: SLOT, slice: 0, held: Default::default() };
    assert_eq!(receiver.0.answer(&request), pieces(&coded)[..2]);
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
    let framed = coded.piece(1).altered(|parts| parts.slice.header.last = true);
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
    let (mut assembler, verifier) =
        (Assembler::new(0, tidewater_chain::DEFAULT_BLOCK_LIMIT), ManySignatures::default());
    assembler.set_live(SLOT..=SLOT);
    let rebuilds = pieces(&slice(0, false, 200)).into_iter().filter_map(|piece| {
        let piece = piece.altered(|parts| parts.slice.signature.0[0] = parts.index);
        assembler.insert(Time::ZERO, &piece, Via::Relay, &verifier).unwrap().rebuild
    });
    assert_eq!(rebuilds.count(), 1);
    assert_eq!(verifier.checks.into_inner(), 1);
}

#[test]
fn a_piece_gets_its_whole_slot_back_from_a_reader_in_the_same_or_a_neighbouring_epoch() {
    let [before, after] = [109, 110].map(|epoch| epoch * SLOTS_PER_EPOCH + 1);
    assert!((before..after).contains(&(1 << 40)), "the five bytes that are sent run out between them");
    let far = 900_000 * SLOTS_PER_EPOCH;
    for (slot, readers) in [
        (1, [0, SLOTS_PER_EPOCH + 1]),
        (before, [before, after]),
        (after, [before, after]),
        (far + 1, [far - 9, far + 9]),
    ] {
        let leader = TEST.signer(TEST.chain.leader(slot));
        let sent = CodedSlice::encode(slot, 0, true, noise(200, 0), Redundancy::MOST, &leader).piece(3);
        for reader in readers {
            let read = borsh::from_slice::<Piece>(&borsh::to_vec(&sent).unwrap()).unwrap().near(reader);
            assert!(read == sent && TEST.chain.check_slice(&read.slice), "slot {slot}, read at {reader}");
        }
    }
}
