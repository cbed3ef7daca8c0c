//! Every subset of a slice's pieces gives the same slice, or every subset gives none.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Batch, Signer, SliceHeader};
use tidewater_rotor::{CodedSlice, Contents, MAX_NEEDED, Piece};

use crate::fixture::{Receiver, SLOT, TEST, leader, noise, pieces, rng, slice};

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
    for bytes in small.into_iter().chain((8..=128).map(|needed| needed * 1024 - needed % 3 * 100)) {
        let coded = slice(0, false, bytes);
        let pieces = pieces(&coded);
        assert_eq!(coded.payload()[..bytes], noise(bytes, 0));
        for subset in subsets(&pieces, coded.total() / 2 + 51) {
            let rebuilt = Receiver::new().take_all(subset).unwrap().run().unwrap();
            assert!(self::pieces(&rebuilt) == pieces, "{bytes} bytes");
        }
    }
}

#[test]
fn one_piece_too_few_gives_nothing_however_often_they_come() {
    let pieces = pieces(&slice(0, false, 200));
    assert!(Receiver::new().take_all(pieces[3..10].iter().cycle().take(50)).is_none());
}

/// The pieces with one of them changed, under a root that the leader has signed all the same.
fn spoiled(coded: &CodedSlice, index: usize) -> Vec<Piece> {
    let mut pieces = pieces(coded);
    pieces[index].data = noise(pieces[index].data.len(), 99).into();
    let tree = Tree::new(&pieces.iter().map(|piece| merkle::leaf(&piece.data)).collect::<Vec<_>>());
    let slice = leader().sign_slice(SliceHeader { root: tree.root(), ..coded.slice().header });
    pieces.into_iter().map(|piece| Piece { slice, path: tree.path(piece.index.into()), ..piece }).collect()
}

#[test]
fn pieces_that_do_not_encode_again_give_no_slice_from_any_subset() {
    for (bytes, step) in [(200, 1), (128 * 1024, 32)] {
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
        let payload = (0..bytes).map(|place: u32| (place % 251) as u8).collect();
        CodedSlice::encode(SLOT, 0, false, payload, &leader()).slice().header.root.to_string()
    };
    assert_eq!(
        [205, 20_000, 100 * 1024, 128 * 1024].map(root),
        [
            "3ba20094dacde2cccedcfb6012c13ed3b70b9a5cb7c18a2496407b31457ef6ae",
            "feefa1759de499a807fc7fa3acc62e6d0b6441a4f8393a284b9afe9d2afda805",
            "1b88574920aff60cb6b922efd14c130fe1903f1d60650a4bb33d4cd22403e0a5",
            "50937d7df51d445943f7b02a4c1074859762e92737d8f285cae7d3d5a3d20753"
        ]
    );
}

fn contents(transfers: usize) -> Contents {
    let batch = Batch::new(&TEST.chain.id(), vec![TEST.transfer(0, 1, 1, 0, 9); transfers]);
    Contents { parent: TEST.chain.genesis_block(), start: 3, batch: Arc::new(batch) }
}

#[test]
fn contents_survive_coding_up_to_a_full_slice() {
    for contents in [0, 1, Contents::capacity(MAX_NEEDED)].map(contents) {
        let coded = CodedSlice::encode(SLOT, 3, true, contents.to_payload(), &leader());
        assert_eq!(Contents::from_payload(&TEST.chain.id(), coded.payload()), Some(contents));
    }
}

#[test]
fn contents_that_claim_more_than_they_hold_are_refused() {
    let payload = contents(2).to_payload();
    assert!(
        (0..payload.len()).all(|end| Contents::from_payload(&TEST.chain.id(), &payload[..end]).is_none())
    );
}
