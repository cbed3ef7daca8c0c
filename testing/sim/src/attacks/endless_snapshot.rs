//! Each snapshot begins to arrive, and is overtaken by the next before it is all here, as on a link that is too slow for it.

use tidewater_snapshot::Message::Fragment;
use tidewater_validator::Message;

use super::{script, status};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, Micros, SECOND};

const JOINER: HostId = 0;
const RETURNS_AT: Micros = 20 * SECOND;

#[test]
fn one_who_can_finish_no_snapshot_fetches_the_blocks() {
    for most_spare_blocks in [None, Some(0)] {
        let crash = Fault::Crash { host: JOINER, after_commands: 0 };
        let plan = Plan {
            faults: vec![(SECOND, crash), (RETURNS_AT, Fault::Restart(JOINER, None))],
            heal_at: 3 * RETURNS_AT,
            replay_window: 8,
            most_spare_blocks,
            ..Plan::calm(0, vec![1; 6])
        };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(2 * SECOND), Ok(()));
        for host in 1..6 {
            let send_one_page = |_, _: &_, message| match message {
                Message::Snapshot(Fragment(it)) if it.tier == 0 && it.index > 0 => None,
                other => Some(other),
            };
            script(&mut world, host, Box::new(send_one_page), Box::new(|_, _, _, _| {}));
        }
        assert_eq!(world.run_until(2 * RETURNS_AT), Ok(()));
        let [ours, theirs] = [JOINER, 1].map(|host| status(&world, host).tip.height);
        assert!(ours + 4 > theirs, "it is at height {ours}, and the others at {theirs}");
    }
}
