//! Validators whose history is false or missing, at a change of protocol 3. The oracle checks the root of every final change.

use tidewater_chain::{Hash, HistoryPeaks};
use tidewater_validator::Event;

use super::status;
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::plan::Plan;
use crate::succession::Step::{Admit, BlockLimit, ReplaceKeys};
use crate::succession::Succession;
use crate::world::World;
use crate::{MS, Micros, SECOND};

fn run_for(world: &mut World, time: Micros) {
    assert_eq!(world.run_until(world.now + time), Ok(()));
}

fn plan(founders: usize, changes: Vec<Vec<crate::succession::Step>>) -> Plan {
    Plan {
        protocol: 3,
        heal_at: 999 * SECOND,
        ..Plan::changing(0, Succession::calm(vec![1; founders], changes), 8)
    }
}

/// No two of the six agree, so each announces a root that under a fifth of the stake takes for true.
#[test]
fn a_change_with_a_false_root_of_history_gets_no_votes_and_the_chain_goes_on() {
    let plan = plan(6, vec![vec![BlockLimit(500)]]);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    while world.now < 40 * SECOND {
        run_for(&mut world, 100 * MS);
        for host in 0..6 {
            let peaks = HistoryPeaks::of(status(&world, host).tip.height, |_| Some(Hash([host as u8; 32])));
            world.handle(host, Event::History(peaks.unwrap())).unwrap();
        }
    }
    assert!(world.oracle.paths.has("epoch: rival changes are announced"));
    assert_eq!(cluster.chain.latest_epoch().number, 0, "a false root has become final");
    assert!(world.oracle.height() > 15, "only {} blocks", world.oracle.height());

    for host in 0..6 {
        world.crash(host).and_then(|()| world.restart(host, None)).unwrap();
        run_for(&mut world, 8 * SECOND);
    }
    assert!(cluster.chain.history_root(1).is_some(), "the true root has not passed");
}

#[test]
fn validators_that_join_from_snapshots_get_the_true_peaks_of_history_and_keep_them() {
    let plan = plan(3, vec![(0..3).map(ReplaceKeys).collect(), vec![Admit(1)], vec![BlockLimit(500)]]);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_for(&mut world, 40 * SECOND);
    for host in 3..6 {
        world.crash(host).and_then(|()| world.restart(host, Some(Mishap::Empty))).unwrap();
        run_for(&mut world, 25 * SECOND);
        assert!(world.hosts[host].disk.base() > 0, "it has fetched every block");
        assert!(!status(&world, host).lacks_history);
        let kept = world.hosts[host].disk.recover().history.unwrap();
        let mut truth = HistoryPeaks::default();
        let blocks =
            world.oracle.blocks().iter().filter(|it| (1..=kept.blocks()).contains(&it.header().height));
        blocks.for_each(|it| truth.push(&it.id().hash));
        assert_eq!(kept, truth);
    }
    assert!(cluster.chain.history_root(3).is_some());
}
