//! A liar helps one side of a partition on for over 64 slots with nothing final, so that blocks must be empty. It stops where
//! the other side leads several windows in a row, which 34% have voted to skip. Then it falls silent, and 11% lose their disk.

use tidewater_chain::{MAX_SLOTS_OF_TRANSFERS, Vote, Window};
use tidewater_scenario::lie::Lie;

use super::{script, status, withhold};
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::faults::Fault;
use crate::oracle::Verdict;
use crate::plan::Plan;
use crate::withholding::Withholding;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const LIAR: HostId = 0;
const FORGETFUL: HostId = 1;
const SKIPPERS: [HostId; 2] = [2, 3];
const CUT_OFF: [HostId; 2] = [4, 5];

/// The larger skipper is far from the leaders, so a round of fallback votes takes as long as a healthy network lets it.
const PLACES: [Micros; 6] = [0, 75 * MS, 0, 150 * MS, 150 * MS, 150 * MS];

/// The first in which the liar casts no vote.
const WINDOW: Window = Window(24);
const CUT_AT: Micros = 3 * SECOND;
const SILENT_AT: Micros = 45 * SECOND;

fn plan(seed: u64, collectors: u16) -> Plan {
    let mut plan = Plan {
        lie: Some(Lie::Censor),
        byzantine: vec![LIAR as _],
        forgetful: vec![FORGETFUL as _],
        faults: vec![
            (CUT_AT, Fault::Partition(vec![0b11_0000, 0b11_0000, 0b11_0000, 0b11_0000, 0b1111, 0b1111])),
            (SILENT_AT, Fault::Withhold(Box::new(Withholding::EVERYTHING))),
            (SILENT_AT, Fault::Crash { host: FORGETFUL, after_commands: 0 }),
            (SILENT_AT + 100 * MS, Fault::Restart(FORGETFUL, Some(Mishap::Empty))),
        ],
        heal_at: SILENT_AT + 3 * SECOND,
        diameter: 150 * MS,
        ..Plan::calm(seed, vec![19, 11, 25, 9, 15, 21])
    };
    plan.tuning.vote_collectors = collectors;
    plan
}

fn has_suitable_leaders(plan: &Plan) -> bool {
    let chain = Cluster::new(plan).chain;
    let mut sides = (WINDOW.0 - 1..).zip([CUT_OFF, CUT_OFF, CUT_OFF, CUT_OFF, SKIPPERS]);
    sides.all(|(window, side)| side.contains(&chain.leader(Window(window).first()).into()))
}

fn attack(plan: &Plan) -> Verdict {
    let cluster = Cluster::new(plan);
    let mut world = World::new(plan, &cluster, false);
    world.network.places = PLACES.into();
    assert_eq!(world.run_until(CUT_AT), Ok(()));
    let sends = |vote: Vote| !matches!(vote, Vote::Final(_)) && vote.slot() < WINDOW.first();
    let filter = move |_, _: &_, message| withhold(message, sends);
    script(&mut world, LIAR, Box::new(filter), Box::new(|_, _, _, _| ()));
    assert_eq!(world.run_until(plan.heal_at), Ok(()));
    let ahead = status(&world, SKIPPERS[0]);
    assert_eq!(ahead.window, WINDOW, "seed {}", plan.seed);
    assert!(WINDOW.first() > ahead.tip.slot + MAX_SLOTS_OF_TRANSFERS, "blocks must be empty");
    world.run_until(Micros::MAX)
}

fn assert_that_transfers_move(collectors: u16) {
    let plans = (0..).map(|seed| plan(seed, collectors)).filter(has_suitable_leaders).take(12);
    let failures = Vec::from_iter(plans.filter_map(|plan| Some((plan.seed, attack(&plan).err()?))));
    assert!(failures.is_empty(), "{} seeds fail: {failures:?}", failures.len());
}

#[test]
fn without_collectors_transfers_move_after_a_long_partition_in_which_some_have_skipped_ahead() {
    assert_that_transfers_move(0);
}

/// Under collectors only the sum of pre-votes tells the others to join those who have skipped.
#[test]
fn transfers_move_after_a_long_partition_in_which_some_have_skipped_ahead() {
    assert_that_transfers_move(2);
}
