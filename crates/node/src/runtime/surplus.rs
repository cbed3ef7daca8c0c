//! Spots the pieces that come after their slice has enough: a third of them at full load, and most on a quiet chain.
//!
//! They are only counted, so they need not be copied, hashed or woken for.

use std::collections::VecDeque;

use tidewater_chain::{SignedSlice, ValidatorId};
use tidewater_rotor::Label;
use tidewater_validator::{Message, SurplusPiece};

/// A slice's last pieces come within a few hundred milliseconds. Any that come later still take the long way.
const SLICES: usize = 32;

/// The latest slices that have had enough pieces, the newest first.
#[derive(Default)]
pub(super) struct Collected(VecDeque<(Label, SignedSlice)>);

impl Collected {
    pub(super) fn add(&mut self, slice: &SignedSlice) {
        self.0.truncate(SLICES - 1);
        self.0.push_front((Label::of(slice), *slice));
    }

    /// A piece under any other header or signature is never surplus, for it may be evidence.
    pub(super) fn surplus(&self, from: ValidatorId, datagram: &[u8]) -> Option<SurplusPiece> {
        let piece = Message::relayed_piece(datagram)?;
        let (index, slice) =
            self.0.iter().find_map(|(label, slice)| Some((label.index_of(piece)?, slice)))?;
        Some(SurplusPiece { from, slot: slice.header.slot, slice: slice.header.index, index })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_rotor::{CodedSlice, Redundancy};

    use super::*;

    #[test]
    fn only_a_relayed_piece_of_the_very_slice_that_was_collected_is_surplus() {
        let signer = TestChain::new(&[1]).signer(0);
        let code =
            |index, byte| CodedSlice::encode(7, index, false, vec![byte; 99], Redundancy::LEAST, &signer);
        let (coded, mut collected) = (code(3, 1), Collected::default());
        collected.add(coded.slice());
        let surplus = |message: Message| collected.surplus(5, &message.encode());
        let piece = |coded: &CodedSlice| Box::new(coded.piece(20));
        let expected = SurplusPiece { from: 5, slot: 7, slice: 3, index: 20 };
        assert_eq!(surplus(Message::Piece(piece(&coded))), Some(expected));
        assert_eq!(surplus(Message::Piece(piece(&code(4, 1)))), None);
        assert_eq!(surplus(Message::Piece(piece(&code(3, 2)))), None, "its leader has signed two");
        assert_eq!(surplus(Message::Relay { piece: piece(&coded), ends_run: true }), None);
        assert_eq!(surplus(Message::RepairedPiece(piece(&coded))), None);
    }
}
