//! Validators that come back cost no more slots than they must.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_chain::{Finality, Window};
use tidewater_validator::{Message, Status};

use super::{blind_oracle, script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, SECOND};

/// A leader cannot go on with a window that it had begun, but the next has only claimed its own, and the witnesses know what they said.
#[test]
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

/// Each suspects an absent leader as it enters the window before. If the leader is back just then, those near it
/// have heard it, and the far ones have not. If those voted to skip, its blocks could take two rounds.
fn assert_one_round_after_a_pause(seeds: Range<u64>) {
    const WINDOW: Window = Window(5);
    for seed in seeds {
        let calm = Plan { diameter: 160 * MS, ..Plan::calm(seed, vec![1; 10]) };
        let cluster = Cluster::new(&calm);
        let leader = usize::from(cluster.chain.leader(WINDOW.first()));
        let observer = (leader + 1) % 10;
        let paused_until = |back_at| {
            let faults = vec![(2 * SECOND, Fault::Pause(leader, back_at - 2 * SECOND))];
            Plan { faults, heal_at: back_at, ..calm.clone() }
        };
        let absent = paused_until(60 * SECOND);
        let mut world = World::new(&absent, &cluster, false);
        while world.now < 2 * SECOND || status(&world, observer).window.plus(1) < WINDOW {
            assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
        }
        for back_at in (0..12).map(|step| world.now - step * 25 * MS) {
            let plan = paused_until(back_at);
            let mut world = World::new(&plan, &cluster, false);
            while world.now < back_at + 6 * SECOND {
                assert_eq!(world.run_until(back_at + 6 * SECOND), Ok(()));
            }
            for stored in world.hosts[observer].disk.finals() {
                let slot = stored.block.header().slot;
                let is_one_round = matches!(stored.finality, Some(Finality::OneRound(_)));
                assert!(
                    is_one_round || Window::of(slot) != WINDOW,
                    "slot {slot} has no one-round certificate"
                );
            }
        }
    }
}

#[test]
fn the_blocks_of_a_leader_that_is_back_from_a_pause_are_final_in_one_round() {
    assert_one_round_after_a_pause(0..2);
}

#[test]
fn the_blocks_of_a_leader_that_is_back_from_a_pause_are_final_in_one_round_in_more_seeds() {
    assert_one_round_after_a_pause(2..24);
}

/// 29% has not heard the leader in time, and a liar is heard but casts no vote. If the 29% voted to skip, each block of the
/// window would need a fallback vote, which waits for the certificate of the one before, and for a sync.
#[test]
fn on_slow_disks_beside_a_liar_a_leader_that_is_back_has_its_outcomes_within_two_seconds() {
    const WINDOW: Window = Window(5);
    let (liar, leader, far) = (0, 1, 2);
    let faults = vec![(2 * SECOND, Fault::Partition(vec![0, 1 << far, 0, 0]))];
    let plan = |seed| Plan {
        faults: faults.clone(),
        heal_at: 600 * SECOND,
        sync_time: 500 * MS,
        diameter: 150 * MS,
        ..Plan::calm(seed, vec![19, 21, 29, 31])
    };
    let suits = |(_, cluster): &(Plan, Cluster)| {
        let [a, b, own, next] = [3, 4, 5, 6].map(|it| usize::from(cluster.chain.leader(Window(it).first())));
        own == leader && [a, b, next].iter().all(|it| ![liar, leader].contains(it))
    };
    for (plan, cluster) in (0..).map(|seed| (plan(seed), Cluster::new(&plan(seed)))).filter(suits).take(6) {
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(SECOND), Ok(()));
        blind_oracle(&mut world);
        let lie = |_, _: &_, message| match message {
            Message::Votes(_) => Some(Message::Ready),
            other => withhold(other, |_| false),
        };
        script(&mut world, liar, Box::new(lie), Box::new(|_, _, _, _| {}));
        let time_of = |world: &mut World, event: fn(Status) -> bool| {
            while !event(status(world, far)) {
                assert!(world.now < 60 * SECOND, "the chain stands");
                assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
            }
            world.now
        };
        let skipped_at = time_of(&mut world, |it| it.window.plus(1) >= WINDOW);
        assert_eq!(world.run_until(skipped_at + 100 * MS), Ok(()));
        world.network.heal();
        let began = time_of(&mut world, |it| it.window >= WINDOW);
        let took = time_of(&mut world, |it| it.tip.slot >= WINDOW.first()) - began;
        assert!(took <= 2 * SECOND, "an outcome took {took} µs");
    }
}

/// All have voted for a block when the votes stop getting through. The first 60% that do again end the stall.
#[test]
fn a_block_that_is_open_across_a_partition_gets_its_one_round_certificate() {
    for (seed, collectors) in [(0, 0), (1, 3), (2, 3), (3, 3)] {
        let mut plan = Plan { diameter: 20 * MS, transfers_per_s: 0, ..Plan::calm(seed, vec![1; 20]) };
        (plan.tuning.vote_collectors, plan.tuning.longest_short_fan_out) = (collectors, 4);
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(2 * SECOND), Ok(()));
        blind_oracle(&mut world);
        let open = status(&world, 0).tip.slot + 1;
        world.network.weather.censored = Some(|_, it| matches!(it, Message::Votes(_)));
        assert_eq!(world.run_until(6 * SECOND), Ok(()));
        world.network.weather.censored = None;
        assert_eq!(world.run_until(12 * SECOND), Ok(()));
        for host in &world.hosts {
            let stored = host.disk.finals().iter().find(|it| it.block.header().slot == open).unwrap();
            assert!(matches!(stored.finality, Some(Finality::OneRound(_))), "{} in seed {seed}", host.id);
        }
    }
}
