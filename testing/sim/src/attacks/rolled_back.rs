//! A machine is put back a moment, with its anchor, while the chain goes on. The chain can spare it, so it must sit out its fence.

use tidewater_chain::Window;

use super::{blind_oracle, status};
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::plan::{Blunder, Plan};
use crate::world::World;
use crate::{MS, SECOND};

/// It forgets that it has begun its window, and has cast no vote since that could give it away.
#[test]
fn a_leader_that_is_rolled_back_with_its_anchor_on_a_healthy_chain_is_not_convicted() {
    const WINDOW: Window = Window(3);
    let is_convicted = |&(seed, step): &(u64, u64)| {
        let (blunder, heal_at) = (Some(Blunder::RolledBackAnchor), 3_600 * SECOND);
        let plan = Plan {
            blunder,
            heal_at,
            diameter: 150 * MS,
            transfers_per_s: 100,
            ..Plan::calm(seed, vec![1; 7])
        };
        let cluster = Cluster::new(&plan);
        let leader = usize::from(cluster.chain.leader(WINDOW.first()));
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(SECOND), Ok(()));
        while status(&world, leader).tip.slot < WINDOW.first() - 2 {
            assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
        }
        blind_oracle(&mut world);
        assert_eq!(world.run_until(world.now + step * 25 * MS), Ok(()));
        world.hosts[leader].disk.back_up();
        assert_eq!(world.run_until(world.now + 120 * MS), Ok(()));
        assert_eq!(world.crash(leader), Ok(()));
        assert_eq!(world.restart(leader, Some(Mishap::Old)), Ok(()));
        assert_eq!(world.run_until(world.now + 3 * SECOND), Ok(()));
        world.hosts.iter().any(|host| !host.disk.evidence.is_empty())
    };
    let cases = (0..2).flat_map(|seed| (0..10).map(move |step| (seed, step)));
    assert_eq!(Vec::from_iter(cases.filter(is_convicted)), []);
}
