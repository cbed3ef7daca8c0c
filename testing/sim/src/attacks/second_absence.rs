//! While over a fifth of the stake is away, a liar keeps the chain moving and never final, and wastes its own windows, so
//! that timeouts grow. They must go back when the stake that was lacking returns, whenever it left.

use tidewater_chain::Vote;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Event, Message, Priority, Recipients};

use super::{blind_oracle, longest_window, past_the_last_resort, script, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, Micros, SECOND};

const CRASHED: HostId = 1;
const SMALL: [HostId; 2] = [4, 5];

const LEAVES_AT: Micros = 3 * SECOND;
const RELIEVED_AT: Micros = 60 * SECOND;
const RETURNS_AT: Micros = 600 * SECOND;

/// 19% lie and 20% are down. Two hosts of 2% are `away` in turn. Once both are back, how long can the liar
/// keep all waiting for a block that it never sends?
fn longest_wait(seed: u64, away: [HostId; 2]) -> Micros {
    let [first, second] = away.map(|away| {
        Fault::Partition((0..6).map(|host| if host == away { u64::MAX } else { 1u64 << away }).collect())
    });
    let crash = Fault::Crash { host: CRASHED, after_commands: 0 };
    let plan = Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        doomed: vec![CRASHED as _],
        faults: vec![(LEAVES_AT, crash), (LEAVES_AT, first), (RELIEVED_AT, second)],
        heal_at: RETURNS_AT,
        transfers_per_s: 0,
        tuning: past_the_last_resort(),
        ..Plan::calm(seed, vec![19, 20, 28, 29, 2, 2])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(LEAVES_AT), Ok(()));
    let (chain, signer) = (cluster.chain.clone(), cluster.signer(0));
    let send_no_block = move |_, _: &_, message| match message {
        Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_) => None,
        other => withhold(other, |vote| matches!(vote, Vote::Notar(block) if chain.leader(block.slot) != 0)),
    };
    let echo_skips = move |_, _: &_, event: &Event, out: &mut Vec<Command>| {
        let Event::Message { from, message: Message::Votes(votes) } = event else { return };
        let skips = votes.iter().filter(|it| matches!(it.vote, Vote::Skip(_)));
        let messages = vec![Message::Votes(skips.map(|it| signer.sign_vote(it.vote)).collect())];
        out.push(Command::Send { to: Recipients::One(*from), priority: Priority::Urgent, messages });
    };
    script(&mut world, 0, Box::new(send_no_block), Box::new(echo_skips));
    assert_eq!(world.run_until(RETURNS_AT), Ok(()));
    blind_oracle(&mut world);
    longest_window(&mut world, &cluster, 0, 2)
}

#[test]
fn stake_that_was_away_all_along_shortens_the_timeouts_when_it_returns() {
    let waits = Vec::from_iter((0..4).map(|seed| longest_wait(seed, [SMALL[0]; 2])));
    assert!(waits.iter().all(|&wait| wait <= 2 * SECOND), "{waits:?}");
}

#[test]
fn and_so_does_stake_that_left_after_they_began_to_grow() {
    let waits = Vec::from_iter((0..4).map(|seed| longest_wait(seed, SMALL)));
    assert!(waits.iter().all(|&wait| wait <= 2 * SECOND), "{waits:?}");
}
