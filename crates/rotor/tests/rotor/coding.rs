//! Every subset of a slice's pieces gives the same slice, or every subset gives none.

use rand::seq::IndexedRandom;
use tidewater_chain::testing::TestNumbering;
use tidewater_rotor::{Basis, CodedSlice, Contents, MAX_NEEDED, MAX_PIECE_BYTES, Packer, Piece, Redundancy};

use crate::fixture::{FULL, Receiver, SLOT, TEST, leader, noise, pieces, rng, slice};

/// Each run of neighbours, which includes the plain pieces alone and spare ones alone, and some random subsets.
fn subsets(pieces: &[Piece], step: usize) -> Vec<Vec<&Piece>> {
    let needed = usize::from(pieces[0].slice.header.needed);
    let runs = pieces.windows(needed).step_by(step).map(|run| run.iter().collect());
    let random = (0..200 / step as u64).map(|seed| pieces.choose_multiple(&mut rng(seed), needed).collect());
    runs.chain(random).collect()
}

#[test]
fn any_enough_pieces_give_the_same_slice_in_every_shape() {
    let small = [0, 1, 45, 205, 511, 513, 8191];
    for bytes in small.into_iter().chain((8..=128).map(|needed| needed * MAX_PIECE_BYTES - needed % 3 * 100))
    {
        for redundancy in [150, 151 + bytes % 49, 200].map(Redundancy::from_percent) {
            let coded = CodedSlice::encode(SLOT, 0, false, noise(bytes, 0), redundancy, &leader());
            let pieces = pieces(&coded);
            assert_eq!(coded.payload()[..bytes], noise(bytes, 0));
            for subset in subsets(&pieces, coded.total() / 2 + 51) {
                let rebuilt = Receiver::new().take_all(subset).unwrap().run().unwrap();
                assert!(self::pieces(&rebuilt) == pieces, "{bytes} bytes");
            }
        }
    }
}

#[test]
fn the_leader_chooses_the_spare_pieces_within_bounds() {
    let total = |bytes, percent| {
        CodedSlice::encode(SLOT, 0, false, vec![0; bytes], Redundancy::from_percent(percent), &leader())
            .total()
    };
    assert_eq!([0, 150, 175, 200, 300].map(|percent| total(FULL, percent)), [192, 192, 224, 256, 256]);
    assert_eq!([150, 200].map(|percent| total(200, percent)), [32, 32]);
}

#[test]
fn one_piece_too_few_gives_nothing_however_often_they_come() {
    let pieces = pieces(&slice(0, false, 200));
    assert!(Receiver::new().take_all(pieces[3..10].iter().cycle().take(50)).is_none());
}

/// The pieces with one of them changed, under a root that the leader has signed all the same.
fn spoiled(coded: &CodedSlice, index: usize) -> Vec<Piece> {
    let mut data: Vec<_> = pieces(coded).iter().map(|piece| piece.data.clone()).collect();
    data[index] = noise(data[index].len(), 99).into();
    Piece::sign_all(coded.slice().header, &data, &leader())
}

#[test]
fn pieces_that_do_not_encode_again_give_no_slice_from_any_subset() {
    for (bytes, step) in [(200, 1), (FULL, 32)] {
        let coded = slice(0, false, bytes);
        for index in [0, 7, coded.total() / 2, coded.total() - 1] {
            for subset in subsets(&spoiled(&coded, index), step) {
                assert!(Receiver::new().take_all(subset).unwrap().run().is_none());
            }
        }
    }
}

/// The spare pieces are part of the wire format: a coder that made others would split the network.
#[test]
fn the_code_is_pinned() {
    let root = |bytes| {
        let payload = (0..bytes).map(|place: usize| (place % 251) as u8).collect();
        CodedSlice::encode(SLOT, 0, false, payload, Redundancy::MOST, &leader())
            .slice()
            .header
            .root
            .to_string()
    };
    assert_eq!(
        [205, 20_000, 100 * 1024, FULL].map(root),
        [
            "c39a3dcef629ae5df001a94474ff209b07e9615bd2a6d200fb9326f40909d5a9",
            "f972a9369e90197dbae504287c94d19c3deb223ff12eb58a9e0af96f27631b7a",
            "92cbec7369cda8deabbdec002f75dce4f827e050a5ccd8704f703678bd226570",
            "fc2c446f0849258cd67dff6f05f8d7a70e876a1fe1c66cde54680dd6cbb82ac8"
        ]
    );
}

/// A payload of so many transfers, or of as many as fit.
fn payload(transfers: usize) -> Vec<u8> {
    let (mut packer, transfer) = (Packer::new(0), TEST.transfer(0, 1, 1, 0, 9));
    for _ in 0..transfers {
        if Contents::has_room(&packer, MAX_NEEDED) {
            packer.push(&transfer, None::<&TestNumbering>);
        }
    }
    Contents::payload(Basis::AloneOn(TEST.chain.genesis_block()), 0, packer)
}

#[test]
fn contents_survive_coding_up_to_a_full_slice() {
    for payload in [0, 1, 10_000].map(payload) {
        let contents = Contents::parse(&payload).unwrap();
        assert_eq!(contents.basis, Basis::AloneOn(TEST.chain.genesis_block()));
        let coded = CodedSlice::encode(SLOT, 3, true, payload, Redundancy::MOST, &leader());
        assert_eq!(Contents::parse(coded.payload()), Some(contents));
    }
}

#[test]
fn contents_that_claim_more_than_they_hold_are_refused() {
    let payload = payload(2);
    assert!((0..payload.len()).all(|end| Contents::parse(&payload[..end]).is_none()));
}
