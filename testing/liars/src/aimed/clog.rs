//! Hands every relay its whole allowance for each slot of a window at once, and votes to skip the window. The pieces are
//! tiny, for a relay's pace counts datagrams. The next leader's pieces would wait behind them.
//!
//! [`Smother`] keeps just within what a relay forwards for one leader, and goes on into the next leader's time.

use std::time::Duration;

use bytes::Bytes;
use tidewater_chain::{Hash, SliceHeader, Slot, ValidatorId, Vote, Window};
use tidewater_rotor::{MAX_NEEDED, Piece};
use tidewater_validator::{Message, Tuning};

use super::{Scene, Tactic};

/// By then the pieces have left, and nobody has given up on the window.
const RESIGNS_AFTER: Duration = Duration::from_millis(300);

/// How far ahead of its pace a relay will forward for one leader, less a little.
const HEAD_START: Duration = Duration::from_millis(120);

/// Time for all to have started.
const FROM_SLOT: Slot = 9;

pub(super) struct Clog;

pub(super) struct Smother;

/// At least `count` pieces, too few of each slice to show that it is junk. The last slice comes first, so that the next
/// slot seems to have begun.
fn junk(scene: &Scene, slot: Slot, count: usize) -> Vec<Piece> {
    let each = usize::from(MAX_NEEDED) - 1;
    let slices = count.div_ceil(each) as u8;
    let slice = |index| {
        let (last, needed) = (index + 1 == slices, MAX_NEEDED);
        let header =
            SliceHeader { slot, index, last, needed, spare: needed, piece_bytes: 2, root: Hash::ZERO };
        let data = vec![Bytes::from_static(&[0; 2]); header.pieces()];
        Piece::sign_all(header, &data, &*scene.plot.signer).into_iter().take(each)
    };
    (0..slices).rev().flat_map(slice).collect()
}

fn to_relay(pieces: &[Piece]) -> Vec<Message> {
    pieces.iter().cloned().map(Box::new).map(|piece| Message::Relay { piece, ends_run: false }).collect()
}

fn resign(scene: &mut Scene, window: Window) {
    let votes = window.slots().map(|slot| scene.plot.signer.sign_vote(Vote::Skip(slot))).collect();
    scene.send(RESIGNS_AFTER, &Vec::from_iter(scene.plot.peers()), vec![Message::Votes(votes)]);
}

impl Tactic for Clog {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        if !scene.leads(window.first()) {
            return;
        }
        let limit = scene.plot.chain().block_limit(window.first());
        let relays =
            Vec::from_iter(scene.victims().into_iter().map(|id| (id, scene.relays.allowance(id, limit))));
        let most = relays.iter().map(|&(_, allowance)| allowance).max().unwrap_or(0);
        for slot in window.slots() {
            let pieces = junk(scene, slot, most);
            for &(relay, allowance) in &relays {
                scene.send(Duration::ZERO, &[relay], to_relay(&pieces[..allowance]));
            }
        }
        resign(scene, window);
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        scene.without_own_slots(message)
    }
}

impl Tactic for Smother {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        if !scene.leads(window.first()) || window.first() < FROM_SLOT {
            return;
        }
        let (relays, limit) = (scene.victims(), scene.plot.chain().block_limit(window.first()));
        let most = relays.iter().map(|&relay| scene.relays.allowance(relay, limit)).max().unwrap_or(0);
        let slots = Vec::from_iter(window.slots().map(|slot| junk(scene, slot, most)));
        for relay in relays {
            let Some(pace) = Tuning::default().pace(scene.plot.chain(), scene.plot.committee(), relay) else {
                continue;
            };
            let each = Duration::from_secs(scene.plot.peers().count() as u64) / pace.get();
            // The earlier slots keep the relay busy until the window is skipped, and the last has all of its allowance.
            let early = (HEAD_START + RESIGNS_AFTER).div_duration_f32(each) as usize / (slots.len() - 1);
            let mut due = Duration::ZERO;
            for (slot, pieces) in window.slots().zip(&slots) {
                let allowance = scene.relays.allowance(relay, limit);
                let count = if slot == window.last() { allowance } else { early.min(allowance) };
                for run in pieces[..count].chunks(4) {
                    scene.send(due.saturating_sub(HEAD_START), &[relay], to_relay(run));
                    due += each * run.len() as u32;
                }
            }
        }
        resign(scene, window);
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        scene.without_own_slots(message)
    }
}
