//! The longest slot. Just too few lack the block to skip it, and they are kept waiting until their deadline. They must
//! then fetch it, from as few or as distant holders as there can be, among whom liars offer it and serve nothing.

use std::cmp::Reverse;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::{Slot, Stake, ValidatorId, Vote, Window, quorum};
use tidewater_rotor::BlockReply;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Job, Message};

use super::tail::Tail;
use super::{Scene, Tactic, slot_of};

/// Enough to drip for 2.4 s.
const TAIL_SLICES: u8 = 40;

#[derive(Default)]
pub(super) struct LastMoment {
    /// Our last window that we struck in, and the slot.
    struck: Option<Slot>,
    /// Until the block is sealed.
    tail: Option<Tail>,
}

impl LastMoment {
    /// A window's first slot and its last by turns.
    fn target(&self, window: Window) -> Slot {
        if self.struck.is_some_and(Window::starts_at) { window.last() } else { window.first() }
    }

    /// Whether the validator inside has gone astray in `slot`: it knows nothing of the tail.
    fn is_astray(&self, slot: Slot) -> bool {
        self.struck.is_some_and(|struck| (struck..=Window::of(struck).last()).contains(&slot))
    }
}

impl Tactic for LastMoment {
    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Job::Encode { slot, last: true, .. } = *encode else { return };
        if !self.is_astray(slot) && slot == self.target(Window::of(slot)) {
            (self.struck, self.tail) = (Some(slot), Tail::add(scene, encode, TAIL_SLICES));
        }
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        match message {
            Message::Witnessed(seal, _) if Some(seal.header.slot) == self.struck => {
                let (slot, tail) = (seal.header.slot, self.tail.take()?);
                let (mut holders, others) = divide(scene, slot);
                holders.extend(scene.plot.accomplices());
                tail.send(scene, Duration::ZERO, &holders);
                match scene.plot.lie {
                    Lie::LastMomentNumbers => tail.falsified(scene).send(scene, Duration::ZERO, &others),
                    _ => tail.drip(scene, Duration::ZERO, &others),
                }
                let (seal, all) = (tail.seal(scene, seal.header), Vec::from_iter(scene.plot.peers()));
                scene.send(Duration::ZERO, &all, vec![scene.plot.word(seal)]);
                if is_decoy(scene, slot) {
                    let vote = Vote::Notar(seal.header.id(&scene.plot.chain().id()));
                    scene.send(
                        Duration::ZERO,
                        &all,
                        vec![Message::Votes(vec![scene.plot.signer.sign_vote(vote)])],
                    );
                }
                None
            }
            Message::Votes(mut votes) => {
                votes.retain(|it| {
                    matches!(it.vote, Vote::Notar(block) if !self.is_astray(block.slot) && is_decoy(scene, block.slot))
                });
                Some(if votes.is_empty() { Message::Ready } else { Message::Votes(votes) })
            }
            Message::Block(BlockReply::Header(_)) => Some(message),
            Message::Block(_) | Message::RepairedPiece(_) | Message::Certificate(_) | Message::Seal(_) => {
                None
            }
            _ if slot_of(&message).is_some_and(|slot| self.is_astray(slot) && Some(slot) != self.struck) => {
                None
            }
            _ => Some(message),
        }
    }
}

/// Whether we vote for the gang's block of `slot`, so as to be asked for it. All work out the same share of the gang for
/// a window: none, a third, or all. With all the block is certified unfetched, and it is the next leader who waits.
fn is_decoy(scene: &Scene, slot: Slot) -> bool {
    let (plot, mut rng) = (&scene.plot, ChaCha8Rng::seed_from_u64(Window::of(slot).0));
    let decoys = [0, plot.gang.len() / 3, plot.gang.len()][rng.random_range(0..3)];
    plot.is_liar(plot.chain().leader(slot)) && plot.gang.iter().rev().take(decoys).any(|&id| id == plot.me)
}

/// Those who get the block, and those who do not. The next leader is among the others.
pub(super) fn divide(scene: &mut Scene, slot: Slot) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
    let (mut holders, by_distance) = (scene.victims(), scene.plot.rng.random());
    let (committee, next) = (scene.plot.committee(), scene.plot.chain().leader(Window::of(slot).last() + 1));
    let distance = |peer| if by_distance { scene.geography.one_way(peer) } else { Duration::ZERO };
    holders.sort_by_key(|&peer| (Reverse(peer == next), distance(peer), committee.stake(peer)));
    let (mut starved, mut fed): (Stake, Stake) = (0, holders.iter().map(|&peer| committee.stake(peer)).sum());
    let may_starve = |&mut peer: &mut ValidatorId| {
        let stake = committee.stake(peer);
        let fits = !committee.reaches(starved + stake, quorum::SOME_ALIVE)
            && committee.reaches(fed - stake, quorum::SOME_HONEST);
        if fits {
            (starved, fed) = (starved + stake, fed - stake);
        }
        fits
    };
    let others = holders.extract_if(.., may_starve).collect();
    (holders, others)
}
