//! Nobody lies. Some vote to skip windows ahead, and the others do not. While a fifth of the stake is away, the blocks of
//! those windows cannot be notarized, and only a later one would make them final.

use std::ops::Range;

use tidewater_chain::Window;

use super::status;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND, play};

/// The seed that drew a partition, and then a restart of all with over a third of the stake on old disks.
const PLAN: u64 = 91_002_761;

/// These draw its leaders and delays anew. Which of them are late changes with any change of timing.
const SEEDS: Range<u64> = 91_002_955..91_005_000;

/// Those that were late when all absent leaders were skipped at once, and nobody joined.
const LATE: [u64; 5] = [91_003_131, 91_003_587, 91_004_227, 91_004_382, 91_004_461];

fn none_is_late(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        let (verdict, _) = play(&Plan { seed, ..Plan::draw_for_protocol_1(PLAN) }, false);
        assert_eq!(verdict, Ok(()), "seed {seed}");
    }
}

#[test]
fn a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed() {
    none_is_late(SEEDS.take(32).chain(LATE));
}

#[test]
#[ignore = "takes minutes"]
fn and_so_in_two_thousand_draws() {
    none_is_late(SEEDS);
}

const UNHEARD: HostId = 0;
const DEAF: HostId = 1;
const CRASHED: HostId = 2;

/// A fifth is down, and 21% do not hear one leader until just before two of its windows in a row, if it has such. Gives the
/// longest wait for a final block from then on.
fn longest_wait(seed: u64) -> Option<Micros> {
    let plan = Plan {
        doomed: vec![CRASHED as _],
        faults: vec![(SECOND, Fault::Crash { host: CRASHED, after_commands: 0 })],
        heal_at: 60 * SECOND,
        diameter: 150 * MS,
        ..Plan::calm(seed, vec![19, 21, 20, 20, 20])
    };
    let cluster = Cluster::new(&plan);
    let leader = |window: Window| usize::from(cluster.chain.leader(window.first()));
    let is_heard = |window| ![UNHEARD, CRASHED].contains(&leader(window));
    let is_last = |&it: &Window| {
        [Window(it.0 - 1), it, it.plus(3)].into_iter().all(is_heard)
            && [1, 2].map(|ahead| leader(it.plus(ahead))) == [UNHEARD; 2]
    };
    let last = (4..12).map(Window).find(is_last)?;
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(SECOND), Ok(()));
    let mut tick = |cut: u64| {
        world.network.cuts = vec![cut, 0, 0, 0, 0];
        assert_eq!(world.run_until(world.now + 10 * MS), Ok(()), "seed {seed}");
        status(&world, DEAF).finalized_slot
    };
    while tick(0) < Window(last.0 - 1).first() {}
    while tick(1 << DEAF) <= last.first() {}
    let finals = Vec::from_iter((0..800).map(|_| tick(0)).take_while(|&slot| slot <= last.plus(3).first()));
    finals.chunk_by(|a, b| a == b).map(|ticks| ticks.len() as Micros * 10 * MS).max()
}

#[test]
fn windows_that_too_few_are_left_to_notarize_hold_up_no_outcome() {
    let waits = Vec::from_iter((0..).filter_map(longest_wait).take(8));
    assert!(waits.iter().all(|&wait| wait <= SECOND), "{waits:?}");
}
