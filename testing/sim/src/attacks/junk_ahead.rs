//! A liar sends a relay pieces of a slot of its own that is still windows away.

use tidewater_chain::{Slot, Window};
use tidewater_rotor::{CodedSlice, Redundancy};
use tidewater_validator::{Command, Event, Job, Message};

use super::status;
use crate::cluster::Cluster;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, SECOND};

const LIAR: u16 = 0;
const RELAY: usize = 1;

fn is_work_on(slot: Slot, command: &Command) -> bool {
    match command {
        Command::Run(Job::Rebuild(rebuild)) => rebuild.slice().header.slot == slot,
        Command::Send { messages, .. } => {
            messages.iter().any(|it| matches!(it, Message::Piece(piece) if piece.slice.header.slot == slot))
        }
        _ => false,
    }
}

#[test]
fn nothing_is_relayed_or_rebuilt_for_a_slot_that_has_not_begun() {
    let plan = Plan::calm(0, vec![19, 27, 27, 27]);
    let cluster = Cluster::new(&plan);
    let slot = (13..).find(|&it| Window::starts_at(it) && cluster.chain.leader(it) == LIAR).unwrap();
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(SECOND), Ok(()));
    while status(&world, RELAY).window.plus(2) < Window::of(slot) {
        assert_eq!(world.run_until(world.now + 50 * MS), Ok(()));
    }
    let junk = CodedSlice::encode(slot, 0, false, vec![7; 4_000], Redundancy::MOST, &*cluster.signer(LIAR));
    let (now, mut commands) = (world.hosts[RELAY].clock(world.now), Vec::new());
    let relay = &mut world.hosts[RELAY].process.as_mut().unwrap().machine;
    for index in 0..junk.total() {
        let message = Message::Relay { piece: Box::new(junk.piece(index)), ends_run: true };
        relay.handle(now, Event::Message { from: LIAR, message }, &mut commands);
    }
    assert!(!commands.iter().any(|command| is_work_on(slot, command)));
}
