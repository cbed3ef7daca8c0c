//! 30% of the stake hears the others and is not heard. It makes certificates that they cannot, and so votes to skip a
//! window that they have yet to begin. After the heal, that window's blocks can only stand as ancestors.

use super::status;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

/// Without its 12%, the others need those who are unheard.
const CRASHED: HostId = 3;
const HEALS_AT: Micros = 9 * SECOND;

/// From the heal until a block is final that was not begun before it.
fn wait_for_finality(seed: u64) -> Micros {
    let unheard = Fault::Partition((0..10).map(|host| if host < 3 { !0b111 } else { 0 }).collect());
    let plan = Plan {
        doomed: vec![CRASHED as _],
        faults: vec![(SECOND, Fault::Crash { host: CRASHED, after_commands: 0 }), (3 * SECOND, unheard)],
        heal_at: HEALS_AT,
        diameter: 150 * MS,
        ..Plan::calm(seed, vec![10, 10, 10, 12, 10, 10, 10, 10, 9, 9])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(HEALS_AT), Ok(()));
    let open = status(&world, 0).window.first();
    let is_final = |&wait: &Micros| {
        assert_eq!(world.run_until(HEALS_AT + wait), Ok(()), "seed {seed}");
        status(&world, 9).tip.slot >= open
    };
    (0..500).map(|step| step * 10 * MS).find(is_final).unwrap_or(Micros::MAX)
}

#[test]
fn its_leader_hurries_through_a_window_that_cannot_become_final() {
    let waits = Vec::from_iter((0..16).map(wait_for_finality));
    assert!(waits.iter().all(|&wait| wait <= 1_500 * MS), "{waits:?}");
}
