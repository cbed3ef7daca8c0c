//! Shows the next leader blocks that will never be voted for. It asks for no piece of the true ones, so nobody sees both.

use std::time::Duration;

use tidewater_chain::{Batch, Body, Header, Height, Register, Slot, Transfer, UnixMs, ValidatorId, Window};
use tidewater_rotor::{Basis, Contents, MAX_NEEDED, Packer};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Job, Message, SealedHeader};

use super::false_end::next_leader;
use super::last_moment::divide;
use super::tail::Tail;
use super::{Scene, Tactic, piece_of, slot_of};

/// Everyone has the numbering of so many blocks ago.
const NUMBERING_LAG: Height = 4;

/// The transfers that were forwarded to us, and that the validator inside has never seen.
#[derive(Default)]
struct Hoard(Vec<Transfer>);

impl Hoard {
    fn take_from(&mut self, message: &mut Message) {
        if let Message::Forward { transfers, .. } = message {
            self.0.append(transfers);
        }
    }
}

/// [`Lie::Mirage`].
#[derive(Default)]
pub(super) struct Mirage {
    hoard: Hoard,
    /// The slice that we send ourselves, in two versions.
    struck: Option<(Slot, u8)>,
}

impl Tactic for Mirage {
    fn on_receive(&mut self, _: &mut Scene, _: ValidatorId, message: &mut Message) {
        self.hoard.take_from(message);
    }

    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Job::Encode { slot, index, last: true, ref payload, .. } = *encode else { return };
        let (Some(next), Some(Contents { basis, clock_ms, .. })) =
            (next_leader(scene, slot), Contents::parse(payload))
        else {
            return;
        };
        self.struck = Some((slot, index));
        let others = Vec::from_iter(scene.plot.peers().filter(|&peer| peer != next));
        let mirage = propose(scene, basis, clock_ms, self.hoard.0.drain(..).rev());
        for (payload, to) in [(payload.clone(), others), (mirage, vec![next])] {
            Tail::of(scene, (slot, index), basis, vec![payload]).send(scene, Duration::ZERO, &to);
        }
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        let place = piece_of(&message).map(|piece| (piece.slice.header.slot, piece.slice.header.index));
        (place.is_none() || place != self.struck).then_some(message)
    }
}

/// [`Lie::Rush`] and [`Lie::RushMany`], whose blocks are a slice and a transfer each. Those of the validator inside go nowhere.
#[derive(Default)]
pub(super) struct Rush(Hoard);

impl Rush {
    /// Makes a whole window, of which `first` has the place and the parent.
    fn strike(&mut self, scene: &mut Scene, first: Header) {
        let (chain_id, window) = (scene.plot.chain().id(), Window::of(first.slot));
        let fooled = match scene.plot.lie {
            Lie::RushMany => divide(scene, window.last()).1,
            _ => Vec::from_iter(next_leader(scene, window.last())),
        };
        let all = Vec::from_iter(scene.plot.peers());
        let others = Vec::from_iter(scene.plot.peers().filter(|peer| !fooled.contains(peer)));
        let (mut parent, mut time) = (first.parent, first.time);
        for (height, slot) in (first.height..).zip(window.slots()) {
            let (transfer, basis) = (self.0.0.pop(), Basis::On(parent));
            let body = Body::from(&Batch::new(&chain_id, Vec::from_iter(transfer)));
            let header = Header {
                slot,
                parent,
                height,
                slices: 1,
                transfers: transfer.is_some().into(),
                root: body.tree().root(),
                register: Register::new(body.ids()).root(),
                time,
            };
            parent = header.id(&chain_id);
            let block =
                Tail::of(scene, (slot, 0), basis, vec![propose(scene, basis, time.leader_ms, transfer)]);
            block.send(scene, Duration::ZERO, &others);
            block.falsified(scene).send(scene, Duration::ZERO, &fooled);
            let seal = SealedHeader::new(parent, header, &*scene.plot.signer);
            scene.send(Duration::ZERO, &all, vec![scene.plot.word(seal)]);
            time = scene.plot.chain().time_after(&header, slot + 1, time.leader_ms);
        }
    }
}

impl Tactic for Rush {
    fn on_receive(&mut self, _: &mut Scene, _: ValidatorId, message: &mut Message) {
        self.0.take_from(message);
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        match message {
            Message::Witnessed(seal, _) if scene.leads(seal.header.slot) => {
                if Window::starts_at(seal.header.slot) {
                    self.strike(scene, seal.header);
                }
                None
            }
            Message::Votes(mut votes) => {
                votes.retain(|it| !scene.leads(it.vote.slot()));
                Some(if votes.is_empty() { Message::Ready } else { Message::Votes(votes) })
            }
            _ => slot_of(&message).is_none_or(|slot| !scene.leads(slot)).then_some(message),
        }
    }
}

/// The payload of a slice with as many of `transfers` as fit.
fn propose(
    scene: &Scene,
    basis: Basis,
    clock_ms: UnixMs,
    transfers: impl IntoIterator<Item = Transfer>,
) -> Vec<u8> {
    let (ledger, height) =
        (scene.validator.ledger(), scene.validator.ledger().tip().height.saturating_sub(NUMBERING_LAG));
    let (mut packer, numbering) = (Packer::new(height), ledger.numbering(height));
    for transfer in transfers {
        if Contents::has_room(&packer, MAX_NEEDED) {
            packer.push(&transfer, numbering.as_ref());
        }
    }
    Contents::payload(basis, clock_ms, packer)
}
