//! Aims at the routing around those who trail.
//!
//! In each window some liars say that they trail and are starved, which leaves more of the relaying and collecting to the others. Those relay
//! nothing, and serve no repair. All vote at once and report no limit, so that certificates wait for as few as can be.

use std::time::Duration;

use tidewater_chain::{ValidatorId, Window};
use tidewater_validator::{Message, Time};

use super::{Scene, Tactic};

const REPEAT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Shirk {
    next_word: Time,
}

impl Tactic for Shirk {
    fn on_step(&mut self, scene: &mut Scene, window: Window) {
        if scene.now >= self.next_word && scene.plot.draw((window, scene.plot.me), 2) == 0 {
            self.next_word = scene.now + REPEAT;
            scene.send(
                Duration::ZERO,
                &Vec::from_iter(scene.plot.peers()),
                vec![Message::Trailing, Message::Waiting(u8::MAX)],
            );
        }
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        match message {
            Message::Piece(ref piece) if scene.leads(piece.slice.header.slot) => Some(message),
            Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_) | Message::Report(_) => None,
            other => Some(other),
        }
    }
}
