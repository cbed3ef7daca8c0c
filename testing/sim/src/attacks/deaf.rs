//! A validator can send, and hears nobody. The stall that it sees must not make the others' blocks small.

use crate::SECOND;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;

/// The fullest block of a burst that comes while the last of three validators hears nobody. `unreached` is whom it cannot reach.
fn fullest_block_beside_a_deaf_validator(seed: u64, unreached: u64) -> u32 {
    let faults = vec![
        (4 * SECOND, Fault::Partition(vec![0b100, 0b100, unreached])),
        (14 * SECOND, Fault::Surge(0, 2_000)),
    ];
    let plan = Plan { faults, heal_at: 3_600 * SECOND, ..Plan::calm(seed, vec![34, 33, 33]) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(24 * SECOND), Ok(()));
    world.oracle.blocks().iter().map(|it| it.header().transfers).max().unwrap()
}

/// It takes a cut at which both others are among the next leaders.
#[test]
fn a_validator_that_sends_but_does_not_receive_does_not_shrink_blocks() {
    for seed in 0..24 {
        let [dead, deaf] = [0b011, 0].map(|it| fullest_block_beside_a_deaf_validator(seed, it));
        assert!(dead > 500, "the control has blocks of only {dead}");
        assert!(deaf > 250, "the deaf validator holds blocks small: {deaf} against {dead}");
    }
}
