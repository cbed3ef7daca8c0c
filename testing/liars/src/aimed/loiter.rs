//! Wastes its window, and then votes to skip it, as an honest leader would that cannot lead. [`Lie::Loiter`] wastes only
//! time. [`Lie::Swamp`] leaves everyone's workers so much to check that the next leader may be given up on, and
//! [`Lie::Bury`] does that all at once. [`Lie::Forestall`] does it to the leader before.

use std::iter::{repeat, repeat_n};
use std::time::Duration;

use tidewater_chain::{Transfer, ValidatorId, Vote, Window};
use tidewater_rotor::{Basis, CodedSlice, Contents, MAX_NEEDED, Packer, Redundancy};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Job, Message};

use super::tail::Tail;
use super::{Scene, Tactic, piece_of};
use crate::post::Post;
use crate::slices::Slice;

/// Its vote must reach the farthest validator before the block's deadline does. After junk, it goes once that has left.
const RESIGNS_AFTER: Duration = Duration::from_millis(700);
const TAIL_SLICES: u8 = 24;

/// About as many full slices as validators hold for one slot, and how fast a link of 1 Gbit/s sends them.
const JUNK_SLICES: u8 = 70;
const JUNK_GAP: Duration = Duration::from_micros(1_600);

/// From the end of the last block but one before its window. What is too early by then waits at its relays.
const FORESTALLS_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Loiter {
    /// A well-signed transfer, for the junk.
    genuine: Option<Transfer>,
    /// The last window that we have filled before its turn.
    forestalled: Window,
}

impl Loiter {
    /// Fills every slot of `window`. Each lacks its first slice, so that nothing shows the block to be invalid.
    fn swamp(&self, scene: &mut Scene, window: Window, mut after: Duration) {
        let Some(transfer) = self.genuine else { return };
        let (payloads, silent) = (junk(scene, &transfer), scene.validator.status(scene.now).silent);
        let (victims, whole_after) = (scene.victims(), after + junk_time(window));
        for (slot, (payload, index)) in
            window.slots().flat_map(|slot| repeat(slot).zip(payloads.iter().zip(1..)))
        {
            let (last, signer) = (usize::from(index) == payloads.len(), &*scene.plot.signer);
            let coded = CodedSlice::encode(slot, index, last, payload.clone(), Redundancy::LEAST, signer);
            let mut pieces = Vec::from_iter((0..coded.total()).map(|index| coded.piece(index)));
            if scene.plot.lie == Lie::Bury {
                let kept_back = pieces.split_off(usize::from(coded.slice().header.needed) - 1);
                scene.send_pieces(whole_after, &victims, &kept_back[..1]);
            }
            let mut post = Post { relays: &scene.relays, silent: &silent, slot, out: Vec::new() };
            post.by_relays(pieces, &mut scene.plot);
            scene.timetable.entry(scene.now + after).or_default().append(&mut post.out);
            after += JUNK_GAP;
        }
    }
}

/// The payloads of a slot's slices. More transfers than a block may hold would void it unchecked, so the rest are padding.
fn junk(scene: &Scene, transfer: &Transfer) -> Vec<Vec<u8>> {
    let (ledger, tip) = (scene.validator.ledger(), scene.validator.ledger().tip());
    let (mut packer, numbering, mut count) = (Packer::new(tip.height), ledger.numbering(tip.height), 0);
    while Contents::has_room(&packer, MAX_NEEDED) {
        packer.push(transfer, numbering.as_ref());
        count += 1;
    }
    let basis = Basis::On(tip.id(&scene.plot.chain().id()));
    let [full, mut padding] = [packer, Packer::new(0)].map(|packer| Contents::payload(basis, 0, packer));
    padding.resize(full.len(), 0);
    // Signatures wait for slices to be rebuilt, so padding would only put off what is to come at once.
    let padding = repeat(padding).take_while(|_| scene.plot.lie != Lie::Bury);
    repeat_n(full, scene.plot.chain().rules(tip.slot).full_block() / count)
        .chain(padding)
        .take(JUNK_SLICES.into())
        .collect()
}

/// How long a window's junk takes to leave.
fn junk_time(window: Window) -> Duration {
    JUNK_GAP * u32::from(JUNK_SLICES) * window.slots().count() as u32
}

impl Tactic for Loiter {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        if scene.leads(window.first()) {
            let all = Vec::from_iter(scene.plot.peers());
            let after = match scene.plot.lie {
                Lie::Swamp | Lie::Bury => {
                    self.swamp(scene, window, Duration::ZERO);
                    junk_time(window)
                }
                Lie::Forestall => Duration::ZERO,
                _ => {
                    let parent = scene.validator.ledger().tip().parent;
                    Tail::new(scene, (window.first(), 0), parent, 0, TAIL_SLICES).drip(
                        scene,
                        Duration::ZERO,
                        &all,
                    );
                    RESIGNS_AFTER
                }
            };
            let votes = window.slots().map(|slot| scene.plot.signer.sign_vote(Vote::Skip(slot))).collect();
            scene.send(after, &all, vec![Message::Votes(votes)]);
        }
    }

    fn on_receive(&mut self, scene: &mut Scene, _: ValidatorId, message: &mut Message) {
        let Some(header) = piece_of(message).map(|piece| piece.slice.header).filter(|it| it.last) else {
            return;
        };
        let (slot, window) = (header.slot + 2, Window::of(header.slot + 2));
        let is_next = Window::starts_at(slot) && scene.leads(slot) && !scene.leads(header.slot);
        if scene.plot.lie == Lie::Forestall && is_next && self.forestalled < window {
            self.forestalled = window;
            self.swamp(scene, window, FORESTALLS_AFTER);
        }
    }

    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Some(slice) = Slice::of(encode, scene.validator.ledger()) else { return };
        self.genuine = slice.transfers.first().copied().or(self.genuine);
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        scene.without_own_slots(message)
    }
}
