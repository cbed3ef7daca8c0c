//! Spots, on the receiving thread, what the machine already has enough of, so that the core does not wake for it.
//!
//! A third of all pieces come after their slice has enough, and most do on a quiet chain. They are only counted, so they need
//! not be copied or hashed either. In a large committee each certificate, and each sum of words, comes a dozen times.
//! And nothing can be done with a slice's other pieces until there are enough of them.

use std::collections::VecDeque;

use tidewater_chain::{Claim, Record, SignedSlice, SignedVote, SliceHeader, Slot, ValidatorId, Vote};
use tidewater_rotor::Label;
use tidewater_validator::{Command, Job, Message, Note, SurplusPiece};

/// The last pieces and copies come within a few hundred milliseconds. Any that come later still take the long way.
const REMEMBERED: usize = 32;

/// Pieces are counted by their slot's remainder, and the counts are cleared for half of these ahead.
const COUNTED_SLOTS: usize = 32;

/// What the machine's latest commands have shown it to have, the newest first.
#[derive(Default)]
pub(super) struct Held {
    /// Those that have had enough pieces.
    slices: VecDeque<(Label, SignedSlice)>,
    certified: VecDeque<Claim>,
    /// The last slot in which it has voted for a block.
    voted_in: Option<Slot>,
    /// How many pieces have come of each slice. Copies, forgeries and other slots can only add to a count, and so wake the core early.
    pieces: [Vec<u8>; COUNTED_SLOTS],
}

fn remember<T>(latest: &mut VecDeque<T>, item: T) {
    latest.truncate(REMEMBERED - 1);
    latest.push_front(item);
}

impl Held {
    pub(super) fn learn(&mut self, command: &Command) {
        match command {
            Command::Run(Job::Rebuild(it)) => {
                self.pieces[(it.slice().header.slot as usize + COUNTED_SLOTS / 2) % COUNTED_SLOTS].clear();
                remember(&mut self.slices, (Label::of(it.slice()), *it.slice()))
            }
            Command::Note(Note::Certified(certificate)) => remember(&mut self.certified, certificate.claim),
            Command::Write(Record::Vote(SignedVote { vote: Vote::Notar(block), .. })) => {
                self.voted_in = Some(block.slot)
            }
            _ => {}
        }
    }

    /// Whether the machine loses nothing if it gets `message` only just before its next tick. It must be asked of every piece.
    pub(super) fn can_wait(&mut self, message: &Message) -> bool {
        match message {
            Message::Piece(piece) | Message::RepairedPiece(piece) | Message::Relay { piece, .. } => {
                let header = &piece.slice.header;
                // The pieces of a last slice also tell when its block closed.
                self.count(header) < header.needed && !header.last && matches!(message, Message::Piece(_))
            }
            Message::Certificate(certificate) => self.certified.contains(&certificate.claim),
            Message::Words(sealed, _) => self.voted_in == Some(sealed.header.slot),
            Message::Ready => true,
            _ => false,
        }
    }

    fn count(&mut self, header: &SliceHeader) -> u8 {
        let counts = &mut self.pieces[header.slot as usize % COUNTED_SLOTS];
        counts.resize(1 << u8::BITS, 0);
        let count = &mut counts[usize::from(header.index)];
        *count = count.saturating_add(1);
        *count
    }

    /// A piece under any other header or signature is never surplus, for it may be evidence.
    pub(super) fn surplus(&self, from: ValidatorId, datagram: &[u8]) -> Option<SurplusPiece> {
        let piece = Message::relayed_piece(datagram)?;
        let (index, slice) =
            self.slices.iter().find_map(|(label, slice)| Some((label.index_of(piece)?, slice)))?;
        Some(SurplusPiece { from, slot: slice.header.slot, slice: slice.header.index, index })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_rotor::{Assembler, CodedSlice, Redundancy, Time, Via};

    use super::*;

    #[test]
    fn only_a_relayed_piece_of_the_very_slice_that_has_enough_is_surplus_and_it_still_counts() {
        let test = TestChain::new(&[1]);
        let code = |index, byte| {
            CodedSlice::encode(7, index, false, vec![byte; 99], Redundancy::LEAST, &test.signer(0))
        };
        let (coded, mut held, mut assembler) =
            (code(3, 1), Held::default(), Assembler::new(0, test.chain.block_limit(7)));
        assembler.set_live(7..=7);
        let insert = |index| {
            assembler.insert(Time::ZERO, &coded.piece(index), Via::Relay, &*test.chain).unwrap().rebuild
        };
        held.learn(&Command::Run(Job::Rebuild((0..).find_map(insert).unwrap())));

        let surplus = |message: Message| held.surplus(5, &message.encode());
        let piece = |coded: &CodedSlice| Box::new(coded.piece(20));
        let expected = SurplusPiece { from: 5, slot: 7, slice: 3, index: 20 };
        assert_eq!(surplus(Message::Piece(piece(&coded))), Some(expected));
        assert_eq!(surplus(Message::Piece(piece(&code(4, 1)))), None);
        assert_eq!(surplus(Message::Piece(piece(&code(3, 2)))), None, "its leader has signed two");
        assert_eq!(surplus(Message::Relay { piece: piece(&coded), ends_run: true }), None);
        assert_eq!(surplus(Message::RepairedPiece(piece(&coded))), None);

        // Of 32 pieces, the first eight have come.
        [20, 20, 0, 32].into_iter().for_each(|index| assembler.count_surplus(7, 3, index));
        assert_eq!(assembler.arrivals(7).relayed, 9);
    }

    #[test]
    fn pieces_wait_only_while_their_slice_cannot_be_rebuilt_and_is_not_a_last_one() {
        let (test, mut held) = (TestChain::new(&[1]), Held::default());
        let [open, last] = [false, true].map(|last| {
            CodedSlice::encode(7, last.into(), last, vec![1; 99], Redundancy::LEAST, &test.signer(0))
        });
        let piece = |index| Box::new(open.piece(index));
        assert!(!held.can_wait(&Message::Piece(Box::new(last.piece(0)))));
        assert!(!held.can_wait(&Message::Relay { piece: piece(0), ends_run: true }));
        assert!(!held.can_wait(&Message::RepairedPiece(piece(1))));
        let waits = [2, 3, 4, 5, 6, 7, 8].map(|index| held.can_wait(&Message::Piece(piece(index))));
        assert_eq!(waits, [true, true, true, true, true, false, false], "eight are needed");
    }

    #[test]
    fn only_a_copy_of_a_certificate_that_is_held_can_wait() {
        let (test, mut held) = (TestChain::new(&[1]), Held::default());
        let block = test.chain.genesis_block();
        let [notar, fast] = [Claim::Notar(block), Claim::FastFinal(block)]
            .map(|claim| Box::new(test.certificate(claim, &[0])));
        assert!(!held.can_wait(&Message::Certificate(notar.clone())));
        held.learn(&Command::Note(Note::Certified(notar.clone())));
        assert!(held.can_wait(&Message::Certificate(notar)) && !held.can_wait(&Message::Certificate(fast)));
    }
}
