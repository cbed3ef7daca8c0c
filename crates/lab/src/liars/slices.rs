//! The slices that a lying leader makes.

use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{Batch, Slot, Transfer};
use tidewater_rotor::{CodedSlice, Contents, Parts, Piece, Redundancy};

use super::plot::Plot;

/// A slice with more transfers than this may be full, so one makes way for a bad one.
const SURELY_NOT_FULL: usize = 100;

/// A slice before it is coded.
#[derive(Debug, Clone)]
pub(super) struct Slice {
    pub(super) slot: Slot,
    pub(super) index: u8,
    pub(super) last: bool,
    pub(super) contents: Contents,
}

impl Slice {
    pub(super) fn pieces(&self, plot: &Plot) -> Vec<Piece> {
        self.code(plot, self.contents.to_payload())
    }

    fn code(&self, plot: &Plot, payload: Vec<u8>) -> Vec<Piece> {
        let coded =
            CodedSlice::encode(self.slot, self.index, self.last, payload, Redundancy::MOST, &*plot.signer);
        (0..coded.total()).map(|index| coded.piece(index)).collect()
    }

    fn holding(&self, plot: &Plot, transfers: Vec<Transfer>) -> Self {
        let batch = Arc::new(Batch::new(&plot.chain().id(), transfers));
        Self { contents: Contents { batch, ..self.contents.clone() }, ..self.clone() }
    }

    pub(super) fn with(&self, plot: &Plot, bad: &[Transfer]) -> Self {
        let good = self.contents.batch.transfers();
        let kept = if good.len() > SURELY_NOT_FULL { good.len() - bad.len() } else { good.len() };
        self.holding(plot, [&good[..kept], bad].concat())
    }

    /// Another version, with a transfer less. An empty slice differs in its padding, and so gives the same block.
    pub(super) fn other_contents(&self, plot: &Plot) -> Vec<Vec<Piece>> {
        vec![match self.contents.batch.transfers().split_last() {
            Some((_, fewer)) => self.holding(plot, fewer.to_vec()).pieces(plot),
            None => self.code(plot, [self.contents.to_payload(), vec![1]].concat()),
        }]
    }

    /// The same pieces under the other flag, and an empty slice to end the block if it now needs one.
    pub(super) fn other_flag(&self, plot: &Plot) -> Vec<Vec<Piece>> {
        let flipped = Self { last: !self.last, ..self.clone() };
        let end = self.last.then(|| Self { index: self.index + 1, ..self.holding(plot, Vec::new()) });
        std::iter::once(flipped).chain(end).map(|slice| slice.pieces(plot)).collect()
    }

    /// Pieces with good paths to a signed root, of which one is off the code. Some subsets decode to the true slice.
    pub(super) fn miscoded(&self, plot: &mut Plot) -> Vec<Piece> {
        let mut pieces = self.pieces(plot);
        let place = plot.rng.random_range(0..pieces.len());
        pieces[place] = pieces[place].altered(spoil);
        let data: Vec<_> = pieces.iter().map(|piece| piece.data.clone()).collect();
        Piece::sign_all(pieces[0].slice.header, &data, &*plot.signer)
    }
}

/// Changes a byte of the piece's data.
pub(super) fn spoil(piece: &mut Parts) {
    let mut data = piece.data.to_vec();
    data.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
    piece.data = data.into();
}
