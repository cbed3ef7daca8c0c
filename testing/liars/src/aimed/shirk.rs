//! Aims at the routing around those who trail.
//!
//! In each window some liars say that they trail and are starved, which leaves more of the relaying and collecting to the others.
//! Those say that they never wait, relay nothing, and serve no repair.
//! All vote at once and report no limit, so that certificates wait for as few as can be.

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
        let shirks = scene.plot.draw((window, scene.plot.me), 2) == 0;
        if shirks && scene.now >= self.next_word {
            self.next_word = scene.now + REPEAT;
            let words = vec![Message::Trailing, Message::Waiting(u8::MAX)];
            scene.send(Duration::ZERO, &Vec::from_iter(scene.plot.peers()), words);
        } else if !shirks && std::mem::take(&mut self.next_word) > Time::ZERO {
            // Leaders would otherwise spare it for longer than its word that it trails holds.
            scene.send(Duration::ZERO, &Vec::from_iter(scene.plot.peers()), vec![Message::Waiting(0)]);
        }
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        match message {
            Message::Piece(ref piece) if scene.leads(piece.slice.header.slot) => Some(message),
            Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_) | Message::Report(_) => None,
            Message::Waiting(_) => None,
            other => Some(other),
        }
    }
}
