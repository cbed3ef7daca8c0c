//! After a restart of all, the chain needs a sleeper who lacks blocks that nobody can give it. So it makes no new snapshot.

use tidewater_rotor::BlockRequest::{Header, Segment};
use tidewater_validator::Message;

use super::status;
use crate::cluster::Cluster;
use crate::plan::Plan;
use crate::world::World;
use crate::{Micros, SECOND};

const SLEEPER: usize = 4;

/// The blocks of slots 60 to 64 are lost.
fn is_lost(message: &Message) -> bool {
    match message {
        Message::WantBlock(Header(block) | Segment { block, .. }) => (60..65).contains(&block.slot),
        other => matches!(other, Message::Archive(_)),
    }
}

fn run_for(world: &mut World, seconds: Micros) {
    assert_eq!(world.run_until(world.now + seconds * SECOND), Ok(()));
}

/// The sleeper stops in second `asleep_at`, and the others in second 36. Two of those come back with it after `meanwhile`.
fn goes_on(asleep_at: Micros, meanwhile: impl FnOnce(&mut World)) {
    let plan =
        Plan { replay_window: 8, transfers_per_s: 10, heal_at: 999 * SECOND, ..Plan::calm(0, vec![1; 5]) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_for(&mut world, asleep_at);
    world.crash(SLEEPER).unwrap();
    run_for(&mut world, 36 - asleep_at);
    meanwhile(&mut world);
    (0..SLEEPER).for_each(|host| world.crash(host).unwrap());
    let height = world.oracle.height();
    world.network.weather.censored = Some(|_, it| is_lost(it));
    [0, 1, SLEEPER].into_iter().for_each(|host| world.restart(host, None).unwrap());
    run_for(&mut world, 65);
    assert!(status(&world, SLEEPER).tip.height > height + 4, "the chain stands");
    assert!(world.oracle.paths.has("disk: a saved snapshot is loaded"));
}

#[test]
fn a_needed_sleeper_joins_from_a_saved_snapshot() {
    goes_on(2, |_| {});
}

#[test]
fn a_sleeper_that_lacks_fewer_blocks_than_it_has_leaps_over_a_lost_one() {
    goes_on(23, |_| {});
}

#[test]
fn a_sleeper_turns_to_an_older_snapshot_if_nobody_has_saved_the_latest() {
    goes_on(2, |world| {
        let older = [0, 1].map(|host| world.hosts[host].disk.snapshot.clone());
        world.network.weather.censored = Some(|_, it| {
            is_lost(it) || matches!(it, Message::Snapshot(tidewater_snapshot::Message::Want(_)))
        });
        world.restart(SLEEPER, None).unwrap();
        run_for(world, 8);
        for (host, snapshot) in older.into_iter().enumerate() {
            world.hosts[host].disk.snapshot = snapshot;
        }
    });
}

/// A known issue: those who have the ledger are too few to certify a snapshot.
#[test]
#[should_panic(expected = "the chain stands")]
fn a_needed_sleeper_joins_though_nobody_has_saved_a_snapshot() {
    goes_on(2, |world| world.hosts.iter_mut().for_each(|host| host.disk.snapshot = Default::default()));
}

#[test]
fn a_sleeper_leaps_over_a_lost_block_while_the_chain_moves_without_it() {
    let plan =
        Plan { replay_window: 8, transfers_per_s: 10, heal_at: 999 * SECOND, ..Plan::calm(0, vec![1; 5]) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_for(&mut world, 90);
    world.crash(SLEEPER).unwrap();
    run_for(&mut world, 5);
    world.network.weather.censored = Some(|_, it| match it {
        Message::WantBlock(Header(block) | Segment { block, .. }) => block.slot < 240,
        other => matches!(other, Message::Archive(_)),
    });
    world.restart(SLEEPER, None).unwrap();
    run_for(&mut world, 65);
    assert!(status(&world, SLEEPER).serving, "it stays behind");
    assert!(world.hosts[SLEEPER].disk.base() > 0, "no block was lost");
}

/// No block is lost. The sleeper gets neither blocks nor pages for 50 s, and then the pages a little sooner.
#[test]
fn a_long_fault_of_the_network_makes_nobody_give_up_its_blocks() {
    for is_stalled in [false, true] {
        let plan = Plan { replay_window: 8, heal_at: 999 * SECOND, ..Plan::calm(0, vec![1; 5]) };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        run_for(&mut world, 90);
        world.crash(SLEEPER).unwrap();
        run_for(&mut world, 5);
        (2..SLEEPER).filter(|_| is_stalled).for_each(|host| world.crash(host).unwrap());
        world.restart(SLEEPER, None).unwrap();
        world.network.weather.censored = Some(|_, it| {
            matches!(
                it,
                Message::Block(_)
                    | Message::Archive(_)
                    | Message::Snapshot(tidewater_snapshot::Message::Fragment(_))
            )
        });
        run_for(&mut world, 50);
        world.network.weather.censored = Some(|_, it| matches!(it, Message::Block(_) | Message::Archive(_)));
        run_for(&mut world, 3);
        world.network.weather.censored = None;
        run_for(&mut world, 20);
        assert!(status(&world, SLEEPER).serving);
        assert_eq!(world.hosts[SLEEPER].disk.base(), 0, "it has leapt");
    }
}
