//! Sets the honest validators at odds about their leaders. One of them, a leader's *dupe*, gets a false end of the block
//! before that leader's window, and so gives up on the window. With 39% silent, a dupe that held this against the leader
//! would keep all its blocks from finality.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_chain::{Slot, ValidatorId, Vote, Window};
use tidewater_validator::{Job, Message, Time};

use super::false_end::{FalseEnd, dupe_of};
use super::{Scene, Tactic, slot_of};

/// A vote to skip that comes sooner than this after its window did was cast without waiting for the leader.
const WITHOUT_WAITING: Duration = Duration::from_millis(450);

const RESIGNS_AHEAD: u64 = 6;

#[derive(Default)]
pub(super) struct Discord {
    false_end: FalseEnd,
    /// The window that the chain is in, and since when.
    window: (Window, Time),
    /// The windows that their leader's dupe has skipped without waiting, and whether each leader's last was one.
    shunned: BTreeSet<Window>,
    is_shunned: BTreeMap<ValidatorId, bool>,
    resigned: BTreeSet<Window>,
}

impl Tactic for Discord {
    /// Once every honest leader is shunned, only our own blocks could become final. So we make none.
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        let (before, _) = std::mem::replace(&mut self.window, (window, scene.now));
        self.is_shunned.insert(scene.plot.chain().leader(before.first()), self.shunned.contains(&before));
        let victims = scene.victims();
        if victims.is_empty() || victims.iter().any(|leader| self.is_shunned.get(leader) != Some(&true)) {
            return;
        }
        for ours in (1..=RESIGNS_AHEAD).map(|ahead| window.plus(ahead)) {
            if scene.leads(ours.first()) && self.resigned.insert(ours) {
                let votes = ours.slots().map(|slot| scene.plot.signer.sign_vote(Vote::Skip(slot))).collect();
                scene.send(Duration::ZERO, &Vec::from_iter(scene.plot.peers()), vec![Message::Votes(votes)]);
            }
        }
    }

    fn on_receive(&mut self, scene: &mut Scene, from: ValidatorId, message: &mut Message) {
        let Message::Votes(votes) = message else { return };
        for signed in votes {
            let (Vote::Skip(slot), (ready, since)) = (signed.vote, self.window) else { continue };
            let window = Window::of(slot);
            let is_early = window > ready || (window == ready && scene.now < since + WITHOUT_WAITING);
            if is_early && dupe_of(scene, scene.plot.chain().leader(slot)) == Some(from) {
                self.shunned.insert(window);
            }
        }
    }

    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        self.false_end.on_slice(scene, encode);
    }

    fn on_send(&mut self, scene: &mut Scene, to: &[ValidatorId], message: Message) -> Option<Message> {
        let has_resigned = |slot: Slot| self.resigned.contains(&Window::of(slot));
        if slot_of(&message).is_some_and(has_resigned) {
            None
        } else {
            self.false_end.on_send(scene, to, message)
        }
    }
}
