//! A liar of 19% falls silent, and an honest validator comes back with an empty disk. Nobody is down.

use tidewater_chain::{Height, Stake};
use tidewater_scenario::lie::Lie;

use super::{script, status};
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{Micros, SECOND};

/// How many blocks become final in the half minute after so much stake has lost its log. The `others` are further faults.
fn blocks_after_losing(stake: Stake, others: &[(Micros, Fault)]) -> Height {
    let faults = [
        (3 * SECOND, Fault::Crash { host: 1, after_commands: 0 }),
        (4 * SECOND, Fault::Restart(1, Some(Mishap::Empty))),
    ];
    let plan = Plan {
        lie: Some(Lie::WithholdVotes),
        byzantine: vec![0],
        forgetful: vec![1],
        faults: [&faults, others].concat(),
        heal_at: 1_000 * SECOND,
        transfers_per_s: 0,
        ..Plan::calm(1, vec![19, stake, 30, 51 - stake])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(2 * SECOND), Ok(()));
    script(&mut world, 0, Box::new(|_, _, _| None), Box::new(|_, _, _, _| ()));
    let [before, after] = [5, 35].map(|seconds| {
        assert_eq!(world.run_until(seconds * SECOND), Ok(()));
        status(&world, 2).tip.height
    });
    after - before
}

#[test]
fn the_chain_goes_on_while_the_liars_and_the_lost_logs_have_two_fifths() {
    assert!(blocks_after_losing(21, &[]) > 10);
}

/// Exactly 60% have their logs, and one of them restarts.
#[test]
fn an_intact_disk_resumes_while_the_liars_and_the_lost_logs_have_exactly_two_fifths() {
    let restart =
        [(3 * SECOND, Fault::Crash { host: 2, after_commands: 0 }), (4 * SECOND, Fault::Restart(2, None))];
    for stake in [20, 21] {
        assert!(blocks_after_losing(stake, &restart) > 0, "the chain stands for good with {stake}% lost");
    }
}

/// No rule can do better. The one without a log cannot know what it has signed, and those who could set its fence are too few.
#[test]
fn and_stands_if_they_have_more() {
    assert_eq!(blocks_after_losing(22, &[]), 0);
}
