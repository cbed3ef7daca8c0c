//! Behaves, but keeps asking everyone for final blocks by their true slots and false hashes. A read that finds nothing is hardly
//! charged for, so none of those must be read in full.

use std::time::Duration;

use rand::Rng;
use tidewater_chain::{ValidatorId, Window};
use tidewater_rotor::BlockRequest;
use tidewater_validator::Message;

use super::{Scene, Tactic};
use crate::voter::invented;

/// In each step, which is what the budget for one peer allows.
const REQUESTS: usize = 6;

pub(super) struct Rummage;

impl Tactic for Rummage {
    fn on_step(&mut self, scene: &mut Scene, _: Window) {
        let honest = Vec::from_iter(scene.plot.peers().filter(|&peer| !scene.plot.is_liar(peer)));
        let tip = scene.validator.ledger().tip().slot;
        let request = |place| match invented(scene.plot.rng.random_range(0..=tip)) {
            block if place % 2 == 0 => BlockRequest::Header(block),
            block => BlockRequest::Segment { block, segment: 0, chunks: 1 },
        };
        let requests = (0..REQUESTS).map(request).map(Message::WantBlock).collect();
        scene.send(Duration::ZERO, &honest, requests);
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        Some(message)
    }
}
