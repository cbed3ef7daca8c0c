//! Valid blocks, each ended late, and the last so that the next leader closes later still. Its neighbours are kept from
//! the end of that block and from fetching it, and it is shown the end just before its own fetch would have brought it.

use std::time::Duration;

use tidewater_chain::{Slot, Stake, ValidatorId, Window};
use tidewater_validator::{Job, Message};

use super::tail::Tail;
use super::{Scene, Tactic, piece_of};

/// How late each block's end is, which is a little less than would cost it votes.
const LATENESS: Duration = Duration::from_millis(350);

/// The tail lasts until a fetch is no longer held back for it.
const TAIL_SLICES: u8 = 9;
const FETCH_HELD_BACK: Duration = Duration::from_millis(250);

/// The round trip from a starved region to the nearest that has the block lies between these.
const ROUND_TRIPS: [Duration; 2] = [Duration::from_millis(90), Duration::from_millis(205)];

/// The most stake that is starved: any region but the largest.
const STARVED_PERCENT: u64 = 28;

#[derive(Default)]
pub(super) struct Ambush {
    /// The last block that has a tail, and the slice that would have been its last.
    struck: Option<(Slot, u8)>,
    /// Until the block is sealed.
    tail: Option<Tail>,
}

impl Ambush {
    fn has_struck(&self, slot: Slot) -> bool {
        self.struck.is_some_and(|(struck, _)| struck == slot)
    }
}

impl Tactic for Ambush {
    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Job::Encode { slot, index, last: true, .. } = *encode else { return };
        if slot == Window::of(slot).last() && !scene.plot.is_liar(scene.plot.chain().leader(slot + 1)) {
            (self.struck, self.tail) = (Some((slot, index)), Tail::add(scene, encode, TAIL_SLICES));
        }
    }

    fn on_send(&mut self, scene: &mut Scene, to: &[ValidatorId], message: Message) -> Option<Message> {
        let is_late = match message {
            Message::RepairedPiece(_) | Message::Block(_) | Message::Seal(_) => return None,
            Message::Votes(mut votes) => {
                votes.retain(|it| !self.has_struck(it.vote.slot()));
                return Some(Message::Votes(votes));
            }
            Message::Witnessed(seal, _) if self.has_struck(seal.header.slot) => {
                let (tail, next) = (self.tail.take()?, scene.plot.chain().leader(seal.header.slot + 1));
                let (starved, all) = (neighbours(scene, next), Vec::from_iter(scene.plot.peers()));
                let fed: Vec<_> = all.iter().copied().filter(|peer| !starved.contains(peer)).collect();
                let round_trip = (scene.geography.one_way(next) * 2).clamp(ROUND_TRIPS[0], ROUND_TRIPS[1]);
                tail.send(scene, LATENESS, &fed);
                tail.drip(scene, LATENESS, &starved);
                tail.send(scene, LATENESS + FETCH_HELD_BACK + round_trip * 2, &[next]);
                scene.send(LATENESS, &all, vec![scene.plot.word(tail.seal(scene, seal.header))]);
                return None;
            }
            Message::Witnessed(ref seal, _) => scene.leads(seal.header.slot),
            _ => piece_of(&message).map(|piece| piece.slice.header).is_some_and(|it| {
                scene.leads(it.slot) && (it.last || self.struck == Some((it.slot, it.index)))
            }),
        };
        if is_late {
            scene.send(LATENESS, to, vec![message]);
            return None;
        }
        Some(message)
    }
}

/// `leader`, and those that are about as far from us as it is.
fn neighbours(scene: &Scene, leader: ValidatorId) -> Vec<ValidatorId> {
    let (mut nearest, committee) = (scene.victims(), scene.plot.committee());
    let apart = |peer| scene.geography.one_way(peer).abs_diff(scene.geography.one_way(leader));
    nearest.sort_by_key(|&peer| (peer != leader, apart(peer)));
    let mut stake: Stake = 0;
    nearest.retain(|&peer| {
        stake += committee.stake(peer);
        !committee.exceeds(stake, STARVED_PERCENT)
    });
    nearest
}
