//! Behaves, but floods the leader and the next one with forwards that hold no transfers. Those fill no queue, and an answer
//! to each would stand in line with the leader's own pieces.

use std::time::Duration;

use tidewater_chain::{ValidatorId, Window};
use tidewater_validator::Message;

use super::{STEP, Scene, Tactic};

/// How many each of the two is sent in a millisecond.
const FORWARDS_PER_MS: u32 = 400;

/// Time for the load to begin.
const FROM_SLOT: u64 = 15;

pub(super) struct EmptyForwards;

impl Tactic for EmptyForwards {
    fn on_step(&mut self, scene: &mut Scene, window: Window) {
        let mut leaders = [0, 1].map(|ahead| scene.plot.chain().leader(window.plus(ahead).first())).to_vec();
        leaders.dedup();
        leaders.retain(|&leader| leader != scene.plot.me && window.last() >= FROM_SLOT);
        // No two numbers are neighbours, so no two answers can be merged.
        let forward = |number| Message::Forward { number: 2 * number, transfers: Vec::new() };
        for ms in 0..STEP.as_millis() as u64 {
            scene.send(Duration::from_millis(ms), &leaders, (0..FORWARDS_PER_MS).map(forward).collect());
        }
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        Some(message)
    }
}
