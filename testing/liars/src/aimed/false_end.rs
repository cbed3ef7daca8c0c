//! Ends a block in two ways. Most get its true last slice. The others get one that names accounts by the numbers of a height
//! that is far off, so it waits for ever. They ask for no piece, so nobody sees both, and there is no evidence.

use std::time::Duration;

use tidewater_chain::{Slot, ValidatorId, Vote, Window};
use tidewater_rotor::Contents;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Job, Message, SealedHeader};

use super::last_moment::divide;
use super::tail::Tail;
use super::{Scene, Tactic, piece_of, slot_of};

/// [`Lie::FalseEnd`], [`Lie::Waylay`] and [`Lie::Discord`], whose true end is one that the validator inside knows nothing of.
#[derive(Default)]
pub(super) struct FalseEnd {
    struck: Option<Slot>,
    /// Until the block is sealed.
    end: Option<Tail>,
}

impl FalseEnd {
    fn is_astray(&self, slot: Slot) -> bool {
        self.struck.is_some_and(|struck| (struck..=Window::of(struck).last()).contains(&slot))
    }

    fn strike(&mut self, scene: &mut Scene, honest: &SealedHeader) {
        let (Some(end), slot) = (self.end.take(), honest.header.slot) else { return };
        let next = next_leader(scene, slot);
        let fooled = match scene.plot.lie {
            Lie::Waylay => Vec::from_iter(next),
            Lie::Discord => Vec::from_iter(next.and_then(|leader| dupe_of(scene, leader))),
            _ => divide(scene, slot).1,
        };
        let (seal, all) = (end.seal(scene, honest.header), Vec::from_iter(scene.plot.peers()));
        end.send(
            scene,
            Duration::ZERO,
            &Vec::from_iter(all.iter().copied().filter(|it| !fooled.contains(it))),
        );
        end.falsified(scene).send(scene, Duration::ZERO, &fooled);
        scene.send(Duration::ZERO, &all, vec![scene.plot.word(seal)]);
        if scene.plot.lie != Lie::FalseEnd {
            let vote = scene.plot.signer.sign_vote(Vote::Notar(seal.header.id(&scene.plot.chain().id())));
            scene.send(Duration::ZERO, &all, vec![Message::Votes(vec![vote])]);
        }
    }
}

impl Tactic for FalseEnd {
    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Job::Encode { slot, last: true, .. } = *encode else { return };
        let strikes = match scene.plot.lie {
            Lie::Waylay | Lie::Discord => next_leader(scene, slot).is_some(),
            _ => Window::starts_at(slot),
        };
        if strikes {
            (self.struck, self.end) = (Some(slot), Tail::add(scene, encode, 1));
        }
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        let behaves = scene.plot.lie == Lie::Waylay;
        match message {
            _ if slot_of(&message).is_some_and(|slot| self.is_astray(slot) && Some(slot) != self.struck) => {
                None
            }
            Message::Witnessed(seal, _) if Some(seal.header.slot) == self.struck => {
                self.strike(scene, &seal);
                None
            }
            Message::Votes(mut votes) => {
                votes.retain(|it| behaves && !self.is_astray(it.vote.slot()));
                Some(if votes.is_empty() { Message::Ready } else { Message::Votes(votes) })
            }
            Message::Certificate(_) if !behaves => None,
            Message::Seal(_) => None,
            _ => Some(message),
        }
    }
}

/// [`Lie::FutureNumbers`], whose true end is that of the validator inside, which therefore serves and votes as usual.
#[derive(Default)]
pub(super) struct FutureNumbers {
    /// The slice that we send ourselves, in two versions.
    struck: Option<(Slot, u8)>,
}

impl Tactic for FutureNumbers {
    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Job::Encode { slot, index, last: true, ref payload, .. } = *encode else { return };
        let (Some(next), Some(Contents { basis, .. })) = (next_leader(scene, slot), Contents::parse(payload))
        else {
            return;
        };
        self.struck = Some((slot, index));
        let end = Tail::of(scene, (slot, index), basis, vec![payload.clone()]);
        end.send(scene, Duration::ZERO, &Vec::from_iter(scene.plot.peers().filter(|&peer| peer != next)));
        end.falsified(scene).send(scene, Duration::ZERO, &[next]);
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        let place = piece_of(&message).map(|piece| (piece.slice.header.slot, piece.slice.header.index));
        (place.is_none() || place != self.struck).then_some(message)
    }
}

/// The next leader that is running, if `slot` ends a window and that leader is not one of us.
pub(super) fn next_leader(scene: &Scene, slot: Slot) -> Option<ValidatorId> {
    let (window, victims) = (Some(Window::of(slot)).filter(|it| it.last() == slot)?, scene.victims());
    let mut leaders = (1..9).map(|ahead| scene.plot.chain().leader(window.plus(ahead).first()));
    leaders.find(|&it| scene.plot.is_liar(it) || victims.contains(&it)).filter(|it| victims.contains(it))
}

/// The one who is to think badly of `leader`: the next honest validator that is running.
pub(super) fn dupe_of(scene: &Scene, leader: ValidatorId) -> Option<ValidatorId> {
    let victims = scene.victims();
    victims.iter().copied().find(|&peer| peer > leader).or(victims.first().copied())
}
