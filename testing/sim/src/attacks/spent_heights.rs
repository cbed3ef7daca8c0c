//! Transfers expire by height, and after a stall a backlog is waiting. Leaders must not spend heights on a validator that
//! waits for its fence, while the chain can do without it.

use tidewater_chain::Height;

use super::status;
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const FENCED: HostId = 3;
const HEALS_AT: Micros = 18 * SECOND;

/// How many blocks become final in the five slots after the heal of an even split.
fn heights_spent(seed: u64) -> Height {
    let halves = Fault::Partition((0..8).map(|host| if host < 3 { !0b111 } else { 0b111 }).collect());
    let plan = Plan {
        forgetful: vec![FENCED as _],
        faults: vec![
            (2 * SECOND, Fault::Crash { host: FENCED, after_commands: 0 }),
            (3 * SECOND, Fault::Restart(FENCED, Some(Mishap::Empty))),
            (5 * SECOND, halves),
        ],
        heal_at: HEALS_AT,
        diameter: 20 * MS,
        ..Plan::calm(seed, vec![17, 17, 16, 12, 10, 9, 10, 9])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    let [before, after] = [HEALS_AT, HEALS_AT + 2 * SECOND].map(|until| {
        assert_eq!(world.run_until(until), Ok(()), "seed {seed}");
        status(&world, 7).tip.height
    });
    after - before
}

/// Beside one for each slot, there may be one that was begun before the heal, and a short one after a skipped window.
#[test]
fn after_a_stall_blocks_keep_their_cadence_though_one_waits_for_its_fence() {
    let spent = Vec::from_iter((0..16).map(heights_spent));
    assert!(spent.iter().all(|spent| (1..=7).contains(spent)), "{spent:?}");
}
