//! Attacks that still work. Each states a promise and is expected to fail, and the README's known issues describe it.

use std::collections::BTreeSet;

use super::mute_liar;
use crate::SECOND;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;

/// Exactly 60% have their logs. That makes a certificate, but one who restarts waits for answers from more.
#[test]
#[should_panic(expected = "the chain stands for good")]
fn an_intact_disk_resumes_while_the_liars_and_the_lost_logs_have_exactly_two_fifths() {
    let restart =
        [(3 * SECOND, Fault::Crash { host: 2, after_commands: 0 }), (4 * SECOND, Fault::Restart(2, None))];
    assert_ne!(mute_liar::blocks_after_losing(20, &restart), 0);
    assert!(mute_liar::blocks_after_losing(21, &restart) > 0, "the chain stands for good");
}

/// A leader cannot go on with a window that it had begun, and all vote to skip those in which they may have been witnesses.
#[test]
#[should_panic(expected = "two leaders in a row lost a slot")]
fn a_restart_of_all_costs_no_two_leaders_in_a_row() {
    for step in 0..32 {
        let (cut_at, hosts) = (3 * SECOND + step * SECOND / 20, 0..7);
        let heal_at = cut_at + SECOND / 10;
        let crashes = hosts.clone().map(|host| (cut_at, Fault::Crash { host, after_commands: 0 }));
        let faults = crashes.chain(hosts.map(|host| (heal_at, Fault::Restart(host, None)))).collect();
        let plan = Plan { faults, heal_at, ..Plan::calm(step, vec![1; 7]) };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(heal_at + 5 * SECOND), Ok(()));
        for header in world.hosts[0].disk.finals().iter().map(|it| it.block.header()) {
            let skipped = header.parent.slot + 1..header.slot;
            let leaders = BTreeSet::from_iter(skipped.map(|slot| cluster.chain.leader(slot)));
            assert!(leaders.len() < 2, "two leaders in a row lost a slot, before {}", header.slot);
        }
    }
}
