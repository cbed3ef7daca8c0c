//! A liar makes two blocks for its last slot, and gives the next leader, who is far from the others, the one that loses.
//! The liar is that slot's only collector.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_chain::{Claim, Window};
use tidewater_scenario::lie::Lie;
use tidewater_validator::Message;

use super::by_hand::{seal, send_slices};
use super::{script, status};
use crate::cluster::Cluster;
use crate::oracle::Verdict;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const LIAR: HostId = 0;
const LEADER: HostId = 1;
const LIARS_WINDOW: Window = Window(4);
const PLACES: [Micros; 5] = [0, 150 * MS, 5 * MS, 10 * MS, 15 * MS];

/// How long after the parent is final the leader gets the loser's end. Much sooner, and it could warn the others.
const LOSER_ENDS: Micros = 450 * MS;

fn plan(seed: u64) -> Plan {
    let mut plan = Plan {
        lie: Some(Lie::Censor),
        byzantine: vec![LIAR as _],
        diameter: PLACES[LEADER],
        transfers_per_s: 0,
        ..Plan::calm(seed, vec![19, 21, 20, 20, 20])
    };
    plan.tuning.vote_collectors = 1;
    plan
}

fn has_suitable_leaders(plan: &Plan) -> bool {
    let chain = Cluster::new(plan).chain;
    [0, 1].map(|it| usize::from(chain.leader(LIARS_WINDOW.plus(it).first()))) == [LIAR, LEADER]
}

fn shows_the_winner(to: HostId, message: &Message) -> bool {
    let slot = match message {
        Message::Relay { piece, .. } | Message::Piece(piece) => piece.slice.header.slot,
        Message::Witnessed(seal, _) | Message::Words(seal, _) => seal.header.slot,
        _ => return false,
    };
    to == LEADER && slot == LIARS_WINDOW.last()
}

fn shows_the_winner_or_its_certificate(to: HostId, message: &Message) -> bool {
    let names_it = |claim: Claim| claim.slot() == LIARS_WINDOW.last() && !matches!(claim, Claim::Final(_));
    shows_the_winner(to, message)
        || (to == LEADER && matches!(message, Message::Certificate(it) if names_it(it.claim)))
}

/// What is `censored` misses the leader until it asks.
fn attack(plan: &Plan, censored: fn(HostId, &Message) -> bool) -> Verdict {
    let (cluster, slot) = (Cluster::new(plan), LIARS_WINDOW.last());
    let mut world = World::new(plan, &cluster, false);
    world.network.places = PLACES.into();
    assert_eq!(world.run_until(plan.heal_at + MS), Ok(()));
    world.network.weather.censored = Some(censored);
    while status(&world, LIAR).tip.slot < slot - 1 {
        assert_eq!(world.run_until(world.now + MS), Ok(()));
    }
    let parent = status(&world, LIAR).tip;
    let loser = seal(&mut world, LOSER_ENDS, slot, &parent, LEADER..LEADER + 1);
    send_slices(&mut world, 200 * MS, &loser, 0..1, LEADER..LEADER + 1);
    send_slices(&mut world, LOSER_ENDS, &loser, 1..2, LEADER..LEADER + 1);

    let has_asked = Arc::new(AtomicBool::new(false));
    let asks = has_asked.clone();
    let watch = move |_, _: &_, message| {
        asks.fetch_or(matches!(&message, Message::Ask(ask) if ask.finalized == slot - 1), Ordering::Relaxed);
        Some(message)
    };
    script(&mut world, LEADER, Box::new(watch), Box::new(|_, _, _, _| ()));
    let end = world.now + 5 * SECOND;
    while world.now < end {
        world.network.weather.censored.take_if(|_| has_asked.load(Ordering::Relaxed));
        world.run_until(world.now + MS)?;
    }
    let finals = Vec::from_iter(world.hosts[LEADER].disk.finals().iter().map(|it| it.block.id()));
    assert!(finals.iter().any(|&it| it.slot == slot && it != loser.id()), "the other block has won");
    assert!(status(&world, LEADER).tip.slot >= LIARS_WINDOW.plus(1).last(), "the window has been judged");
    Ok(())
}

fn assert_that_the_leader_keeps_its_window(censored: fn(HostId, &Message) -> bool) {
    let plans = (0..).map(plan).filter(has_suitable_leaders).take(12);
    let failures = Vec::from_iter(plans.filter_map(|plan| Some((plan.seed, attack(&plan, censored).err()?))));
    assert!(failures.is_empty(), "{} seeds fail: {failures:?}", failures.len());
}

#[test]
fn a_leader_that_was_given_the_losing_block_keeps_its_window_if_it_is_sent_the_certificate() {
    assert_that_the_leader_keeps_its_window(shows_the_winner);
}

/// Gossip misses the leader, who would learn too late by asking. The votes tell it.
#[test]
fn a_leader_that_was_given_the_losing_block_keeps_its_window() {
    assert_that_the_leader_keeps_its_window(shows_the_winner_or_its_certificate);
}
