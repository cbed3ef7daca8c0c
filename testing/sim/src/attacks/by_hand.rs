//! Messages and blocks that a test makes in a liar's name. They arrive whatever the network does.

use std::ops::Range;

use tidewater_chain::{Block, Body, Header, Slot, ValidatorId};
use tidewater_rotor::{Basis, CodedSlice, Contents, Packer, Redundancy};
use tidewater_validator::{Event, Message, SealedHeader};

use crate::host::Input;
use crate::world::{Happening, World};
use crate::{HostId, Micros};

pub(super) fn send(
    world: &mut World,
    after: Micros,
    from: ValidatorId,
    to: Range<HostId>,
    message: &Message,
) {
    for host in to {
        let event = Event::Message { from, message: message.clone() };
        world.agenda.add(world.now + after, Happening::Input(host, None, Input::Event(Box::new(event))));
    }
}

/// Makes an empty block of two slices on `parent`, and sends its seal.
pub(super) fn seal(
    world: &mut World,
    after: Micros,
    slot: Slot,
    parent: &Header,
    to: Range<HostId>,
) -> Block {
    let (chain, leader) = (&world.cluster.chain, world.cluster.chain.leader(slot));
    let block =
        Block::seal_at(&chain.id(), slot, parent, chain.time_after(parent, slot, 0), 2, Body::default());
    let seal = SealedHeader::new(block.id(), *block.header(), &*world.cluster.signer(leader));
    send(
        world,
        after,
        leader,
        to,
        &Message::word(&world.cluster.chain.id(), seal, &*world.cluster.signer(leader)),
    );
    block
}

pub(super) fn send_slices(
    world: &mut World,
    after: Micros,
    block: &Block,
    slices: Range<u8>,
    to: Range<HostId>,
) {
    let Header { slot, parent, .. } = *block.header();
    let (leader, payload) =
        (world.cluster.chain.leader(slot), Contents::payload(Basis::On(parent), 0, Packer::new(0)));
    for index in slices {
        let signer = world.cluster.signer(leader);
        let coded = CodedSlice::encode(slot, index, index == 1, payload.clone(), Redundancy::MOST, &*signer);
        for piece in (0..coded.total()).map(|index| Message::Piece(Box::new(coded.piece(index)))) {
            send(world, after, leader, to.clone(), &piece);
        }
    }
}
