//! Machines that stop again and again, as under a quota on the processor, must still give up on a leader that is dead.

use super::{blind_oracle, status};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, Micros, SECOND};

const FROM: Micros = 3 * SECOND;
const UNTIL: Micros = 243 * SECOND;

/// A tenth is dead. The others stop for `pause` and then run for 400 ms, in turns. How many blocks do the last two minutes have?
fn late_blocks(seed: u64, pause: Micros) -> u64 {
    let starts = (FROM..UNTIL).step_by((pause + 400 * MS) as usize);
    let pauses = starts.flat_map(|at| (1..10).map(move |host| (at, Fault::Pause(host, pause))));
    let faults = pauses.chain([(FROM, Fault::Crash { host: 0, after_commands: 0 })]).collect();
    let plan = Plan { faults, heal_at: UNTIL, transfers_per_s: 0, ..Plan::calm(seed, vec![1; 10]) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(FROM), Ok(()));
    blind_oracle(&mut world);
    let [before, after] = [UNTIL - 120 * SECOND, UNTIL].map(|at| {
        assert_eq!(world.run_until(at), Ok(()));
        status(&world, 1).tip.height
    });
    after - before
}

/// The first length is too short to be noticed as a pause.
#[test]
fn pauses_without_end_cost_only_time() {
    for pause in [350 * MS, 450 * MS, SECOND] {
        let blocks = [0, 1, 2].map(|seed| late_blocks(seed, pause));
        assert!(blocks.iter().all(|&count| count > 20), "{pause}: {blocks:?}");
    }
}
