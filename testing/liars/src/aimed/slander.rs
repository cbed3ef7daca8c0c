//! Tries to have only a part of the honest validators vote to skip a window, so that it is neither skipped nor promptly final.
//!
//! It suspects every coming leader and votes to skip its window, but tells only a third of the validators. Another third gets
//! a pre-vote that is badly signed, where the leader really is silent. It passes on no sum, and casts no other vote. Of its own
//! windows it tells a third that it will not lead, and then does.

use std::time::Duration;

use tidewater_chain::{Hash, ValidatorId, Vote, Window};
use tidewater_validator::Message;

use super::{Scene, Tactic};

/// Its pre-votes are there before any honest one.
const AHEAD: u64 = 3;

pub(super) struct Slander;

impl Tactic for Slander {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        let (window, victims) = (window.plus(AHEAD), scene.victims());
        let plot = &scene.plot;
        let third =
            |part| Vec::from_iter(victims.iter().copied().filter(|&it| plot.draw((window, it), 3) == part));
        let skips = window.slots().map(|slot| plot.signer.sign_vote(Vote::Skip(slot))).collect();
        let told = vec![Message::suspicion(&plot.chain().id(), window, &*plot.signer), Message::Votes(skips)];
        let forged =
            Message::Suspect(window.first(), Box::new(plot.signer.attest(window.first(), &Hash::ZERO)));
        let leader = plot.chain().leader(window.first());
        let is_silent = !plot.is_liar(leader) && !victims.contains(&leader);
        let (dupes, others) = (third(0), third(1));
        scene.send(Duration::ZERO, &dupes, told);
        scene.send(Duration::ZERO, &others, Vec::from_iter(is_silent.then_some(forged)));
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        match message {
            Message::Suspect(..) | Message::Suspected(..) | Message::Certificate(_) => None,
            Message::Votes(_) => Some(Message::Ready),
            other => Some(other),
        }
    }
}
