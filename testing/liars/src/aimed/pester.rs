//! Behaves, but asks everyone for its certificates and pings it, about as often as a validator among 1,200 answers a
//! fifth of its peers. The answers are urgent, and would stand in line with votes and witnesses' words.

use std::time::Duration;

use tidewater_chain::{ValidatorId, Window};
use tidewater_validator::{Ask, Message, Time};

use super::{Scene, Tactic};

const ROUND: Duration = Duration::from_millis(70);
const PINGS_PER_ROUND: u64 = 4;

/// Time for the load to begin.
const FROM_SLOT: u64 = 15;

#[derive(Default)]
pub(super) struct Pester {
    next_round: Time,
}

impl Tactic for Pester {
    fn on_step(&mut self, scene: &mut Scene, window: Window) {
        if window.last() < FROM_SLOT || scene.now < self.next_round {
            return;
        }
        self.next_round = scene.now + ROUND;
        let from = scene.validator.status(scene.now).finalized_slot + 1;
        let ask = Message::Ask(Ask { finalized: 0, from, held: Vec::new() });
        let honest = Vec::from_iter(scene.plot.peers().filter(|&peer| !scene.plot.is_liar(peer)));
        scene.send(Duration::ZERO, &honest, (0..PINGS_PER_ROUND).map(Message::Ping).chain([ask]).collect());
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        Some(message)
    }
}
