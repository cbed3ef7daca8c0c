//! A validator is cut off while the chain goes on. What it has missed is small, so only round trips should hold it up.

use super::status;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, Micros, SECOND};

const HEALS_AT: Micros = 48 * SECOND;

/// From the heal until host 0 has every block that was final by then.
fn time_to_catch_up(seed: u64) -> Micros {
    let plan = Plan {
        faults: vec![(3 * SECOND, Fault::Partition(vec![0b1_1110, 1, 1, 1, 1]))],
        heal_at: HEALS_AT,
        diameter: 150 * MS,
        transfers_per_s: 20,
        ..Plan::calm(seed, vec![8, 23, 23, 23, 23])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(HEALS_AT), Ok(()));
    let missed = status(&world, 1).tip.height;
    assert!(missed > status(&world, 0).tip.height + 100);
    let has_them = |&waited: &Micros| {
        assert_eq!(world.run_until(HEALS_AT + waited), Ok(()), "seed {seed}");
        status(&world, 0).tip.height >= missed
    };
    (0..10 * SECOND).step_by(10 * MS as usize).find(has_them).expect("within 10 s")
}

#[test]
fn a_hundred_small_blocks_are_fetched_within_five_round_trips_of_the_heal() {
    let times = Vec::from_iter((0..8).map(time_to_catch_up));
    assert!(times.iter().all(|&time| time <= 1_500 * MS), "{times:?}");
}
