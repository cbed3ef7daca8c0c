//! A fault that spares pings makes timeouts grow only as a last resort, for no ping shows its end, and a liar then uses them up.

use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, Tuning};

use super::{blind_oracle, longest_window, past_the_last_resort, script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::network::Weather;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const LOST_FROM: Micros = 3 * SECOND;
const HEALS_AT: Micros = 200 * SECOND;

fn is_seal(_: HostId, message: &Message) -> bool {
    message.seal().is_some()
}

/// All seals are lost for minutes, and a liar of 19% sends no block. How long can it keep all waiting for one, from the
/// healing on, or from when so many `blocks` have since become final?
fn longest_wait(seed: u64, blocks: u64) -> Micros {
    longest_wait_with(Tuning::default(), seed, blocks)
}

fn longest_wait_with(tuning: Tuning, seed: u64, blocks: u64) -> Micros {
    let weather = Weather { censored: Some(is_seal), ..Weather::default() };
    let plan = Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        faults: vec![(LOST_FROM, Fault::Weather(weather))],
        heal_at: HEALS_AT,
        transfers_per_s: 0,
        tuning,
        ..Plan::calm(seed, vec![19, 27, 27, 27])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(LOST_FROM), Ok(()));
    let chain = cluster.chain.clone();
    let send_no_block = move |_, _: &_, message| match message {
        Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_) => None,
        other => withhold(other, |vote| chain.leader(vote.slot()) != 0),
    };
    script(&mut world, 0, Box::new(send_no_block), Box::new(|_, _, _, _| {}));
    assert_eq!(world.run_until(HEALS_AT), Ok(()));
    blind_oracle(&mut world);
    let height = status(&world, 1).tip.height + blocks;
    while status(&world, 1).tip.height < height {
        assert!(world.now < HEALS_AT + 60 * SECOND);
        assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
    }
    longest_window(&mut world, &cluster, 0, 1)
}

/// Five blocks, for the four of the window in which the healing came may be late.
#[test]
fn timeouts_are_short_again_once_a_block_has_been_final_on_time() {
    let waits = Vec::from_iter((0..6).map(|seed| longest_wait_with(past_the_last_resort(), seed, 5)));
    assert!(waits.iter().all(|&wait| wait <= 2 * SECOND), "{waits:?}");
}

#[test]
fn slots_take_two_seconds_at_once_after_a_heal_that_pings_do_not_show() {
    for seed in 0..24 {
        let wait = longest_wait(seed, 0);
        assert!(wait <= 2 * SECOND, "a liar held a slot for {wait} µs, in seed {seed}");
    }
}

/// What no rule can mend: to those who wait, the liar looks like the fault.
#[test]
fn but_not_if_the_fault_has_outlasted_the_last_resort() {
    assert!((0..24).any(|seed| longest_wait_with(past_the_last_resort(), seed, 0) > 2 * SECOND));
}
