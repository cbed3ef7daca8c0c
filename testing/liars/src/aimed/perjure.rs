//! No vote is cast until some collector has a good sum of words. All the liars spoil it in the same slot, so that the search
//! for them is as long as it can be. They pick an honest leader's, and not its first, which has time to spare.
//! In their own slots they call on all to speak up, for nothing.

use std::time::Duration;

use tidewater_chain::{Hash, ValidatorId, Window};
use tidewater_validator::Message;

use super::{Scene, Tactic};

/// By then the load is up.
const FROM: Window = Window(4);

pub(super) struct Perjure;

impl Tactic for Perjure {
    fn on_send(&mut self, scene: &mut Scene, to: &[ValidatorId], mut message: Message) -> Option<Message> {
        if let Message::Witnessed(seal, _) = &message
            && scene.leads(seal.header.slot)
        {
            scene.send(Duration::ZERO, to, vec![Message::SpeakUp(seal.header.slot)]);
        }
        let plot = &scene.plot;
        if let Message::Witnessed(seal, signature) = &mut message
            && Window::of(seal.header.slot) >= FROM
            && !Window::starts_at(seal.header.slot)
            && !plot.is_liar(plot.chain().leader(seal.header.slot))
        {
            **signature = plot.signer.attest(0, &Hash::ZERO);
        }
        Some(message)
    }
}
