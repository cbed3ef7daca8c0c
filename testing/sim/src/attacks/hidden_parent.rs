//! A block has the votes for `SafeToNotar`, but those who skipped it cannot execute it: they do not know that its parent has a
//! certificate, for that slot has a skip certificate too. Until they fetch the parent, they cannot vote again in that slot.
//!
//! The liars lead two windows in a row, and under a fifth of the stake dies between the two. No datagram is lost or late, and
//! no slot has two blocks.

use std::ops::Range;

use tidewater_chain::{Aggregate, Certificate, Claim, Stake, ValidatorId, Vote, Window};
use tidewater_scenario::lie::Lie;
use tidewater_validator::Message;

use super::by_hand::{seal, send, send_slices};
use super::{script, status};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::network::Weather;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

/// With 19.5%, 19.5%, 22% and 39%.
const LIARS: Range<HostId> = 0..3;
const DOOMED: Range<HostId> = 3..6;
const WHALE: Range<HostId> = 6..7;
const REST: Range<HostId> = 7..17;

const NEVER: Micros = 1_000 * SECOND;

type Censor = fn(HostId, &Message) -> bool;

fn stakes() -> Vec<Stake> {
    [vec![65; 6], vec![220], vec![39; 10]].concat()
}

fn ids(hosts: Range<HostId>) -> impl Iterator<Item = ValidatorId> {
    hosts.map(|host| host as ValidatorId)
}

/// The oracle checks that the honest among the `voters` did cast it.
fn sum(world: &World, vote: Vote, voters: Range<HostId>) -> Option<Aggregate> {
    let signatures =
        Vec::from_iter(ids(voters.clone()).map(|id| world.cluster.signer(id).sign_vote(vote).signature));
    let signers = world.cluster.chain.genesis_committee().signers(ids(voters));
    Some(Aggregate { signers, signature: world.cluster.verifier.sum(&signatures)? })
}

fn run_to(world: &mut World, window: Window) {
    while (DOOMED.start..REST.end).any(|host| status(world, host).window < window) {
        assert_eq!(world.run_until(world.now + MS), Ok(()));
    }
}

/// Plays the attack, and the chain on to the end of the plan.
fn attack(plan: &Plan, dies: bool) {
    let cluster = Cluster::new(plan);
    let mut world = World::new(plan, &cluster, false);
    assert_eq!(world.run_until(200 * MS), Ok(()));
    let say_little = |_, _: &_, message| match message {
        Message::Hello(_) | Message::Welcome(_) => Some(message),
        _ => Some(Message::Ready),
    };
    LIARS.for_each(|host| script(&mut world, host, Box::new(say_little), Box::new(|_, _, _, _| ())));

    // The doomed vote for the parent. The whale gives up on it, and is then shown the liars' votes, so it falls back to it.
    run_to(&mut world, Window(2));
    while status(&world, WHALE.start).tip.slot < Window(1).last() {
        assert_eq!(world.run_until(world.now + MS), Ok(()));
    }
    let tip = status(&world, WHALE.start).tip;
    let parent = seal(&mut world, 0, Window(2).first(), &tip, DOOMED.start..REST.end);
    send_slices(&mut world, 0, &parent, 0..2, DOOMED);
    send_slices(&mut world, 300 * MS, &parent, 0..1, REST);
    send_slices(&mut world, 560 * MS, &parent, 0..2, WHALE);
    for liar in ids(LIARS) {
        // With all three for the parent, the whale would make the certificate itself, and too soon.
        let vote = if liar == 0 { Vote::Skip(parent.id().slot) } else { Vote::Notar(parent.id()) };
        let vote = cluster.signer(liar).sign_vote(vote);
        send(&mut world, 560 * MS, liar, WHALE, &Message::Votes(vec![vote]));
    }

    // The rest give up too, so the window has its skip certificates. Only the whale is shown the parent's.
    run_to(&mut world, Window(3));
    DOOMED.filter(|_| dies).for_each(|host| assert_eq!(world.crash(host), Ok(())));
    let certificate = Certificate {
        claim: Claim::NotarFallback(parent.id()),
        votes: sum(&world, Vote::Notar(parent.id()), LIARS.start..DOOMED.end),
        fallback_votes: sum(&world, Vote::NotarFallback(parent.id()), WHALE),
    };
    send(&mut world, 0, 0, WHALE, &Message::Certificate(Box::new(certificate)));
    let child = seal(&mut world, 0, Window(3).first(), parent.header(), DOOMED.start..REST.end);
    send_slices(&mut world, 0, &child, 0..2, WHALE);

    assert_eq!(world.run_until(12 * SECOND), Ok(()), "seed {}", plan.seed);
    let ours = status(&world, REST.start);
    assert!(ours.stall.is_none() && ours.finalized_slot > child.id().slot, "seed {}: {ours:?}", plan.seed);
}

/// The whale passes the certificate to three peers. It takes some seeds for none of those to be among the rest. The oracle
/// holds each slot to two seconds from `heal_at` on.
fn assert_no_stall(dies: bool, censored: Option<Censor>, heal_at: Micros) {
    let plan = |seed| Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: ids(LIARS).collect(),
        diameter: 20 * MS,
        transfers_per_s: 0,
        faults: vec![(0, Fault::Weather(Weather { censored, ..Weather::default() }))],
        heal_at,
        ..Plan::calm(seed, stakes())
    };
    let leads_twice = |plan: &Plan| {
        let chain = Cluster::new(plan).chain;
        [1, 2, 3].map(|window| plan.byzantine.contains(&chain.leader(Window(window).first())))
            == [false, true, true]
    };
    (0..).map(plan).filter(leads_twice).take(40).for_each(|plan| attack(&plan, dies));
}

#[test]
fn a_block_on_a_parent_that_few_know_to_be_certified_breaks_no_slot() {
    assert_no_stall(false, None, SECOND);
}

#[test]
fn nor_does_it_if_the_other_holders_of_that_parent_die() {
    assert_no_stall(true, None, SECOND);
}

/// Leaves only the fetching of a voted block's parent.
#[test]
fn the_chain_goes_on_though_nobody_is_ever_told_of_that_certificate() {
    let censored: Censor = |to, message| {
        let is_the_parents =
            |claim| matches!(claim, Claim::NotarFallback(it) if it.slot == Window(2).first());
        REST.contains(&to) && matches!(message, Message::Certificate(it) if is_the_parents(it.claim))
    };
    assert_no_stall(true, Some(censored), NEVER);
}
