//! A validator that is needed restarts again and again. Each time it is no witness for a window, so the others lack words on
//! a healthy network, and their wait for words grows. They must not spend it on words that will never come.

use super::status;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const NEEDED: HostId = 3;
const DOWN: HostId = 4;

/// Runs until a certificate takes the others to another window, and says how long that took.
fn await_next_window(world: &mut World) -> Micros {
    let (began, window) = (world.now, status(world, 0).window);
    while status(world, 0).window == window {
        assert!(world.now < began + 60 * SECOND, "the chain stands");
        assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
    }
    world.now - began
}

/// 18% is down, and 24% is killed as each window begins. How long does each window last, from the restart on?
fn waits(seed: u64, down_for: Micros) -> Vec<Micros> {
    let plan = Plan {
        doomed: vec![DOWN as _],
        faults: vec![(SECOND, Fault::Crash { host: DOWN, after_commands: 0 })],
        heal_at: 3_600 * SECOND,
        transfers_per_s: 0,
        diameter: 10 * MS,
        ..Plan::calm(seed, vec![19, 19, 20, 24, 18])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(6 * SECOND), Ok(()));
    await_next_window(&mut world);
    Vec::from_iter((0..100).map(|_| {
        assert_eq!(world.crash(NEEDED), Ok(()));
        assert_eq!(world.run_until(world.now + down_for), Ok(()));
        assert_eq!(world.restart(NEEDED, None), Ok(()));
        await_next_window(&mut world)
    }))
}

#[test]
fn restarts_of_a_needed_validator_leave_slots_within_two_seconds() {
    for (seed, down_for) in [(0, 100 * MS), (1, 300 * MS), (2, 600 * MS), (3, SECOND)] {
        let waits = waits(seed, down_for);
        assert!(waits.iter().all(|&wait| wait <= 2 * SECOND), "{waits:?} in seed {seed}");
    }
}
