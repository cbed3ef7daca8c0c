//! Behaves, but keeps asking everyone for a segment of an old block, and of one that does not exist. It would take each token
//! of the share for those who are catching up as it fell due.

use tidewater_chain::{BlockId, ValidatorId, Window};
use tidewater_rotor::BlockRequest;
use tidewater_validator::Message;

use super::{STEP, Scene, Tactic};
use crate::voter::invented;

/// Evenly spread over each step.
const REQUESTS: u32 = 20;

#[derive(Default)]
pub(super) struct Drain {
    /// The first block that it saw final.
    old: Option<BlockId>,
}

impl Tactic for Drain {
    fn on_step(&mut self, scene: &mut Scene, _: Window) {
        let honest = Vec::from_iter(scene.plot.peers().filter(|&peer| !scene.plot.is_liar(peer)));
        let tip = scene.validator.ledger().tip();
        self.old = self.old.or((tip.height > 0).then(|| tip.id(&scene.plot.chain().id())));
        for place in 0..REQUESTS {
            let block = self.old.filter(|_| place % 2 == 0).unwrap_or(invented(1));
            let request = BlockRequest::Segment { block, segment: 0, chunks: u32::MAX };
            scene.send(STEP * place / REQUESTS, &honest, vec![Message::WantBlock(request)]);
        }
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        // It is no source itself.
        (!matches!(message, Message::Block(_))).then_some(message)
    }
}
