//! Witnesses that fall far behind finality for a moment must not forget what they have said. See [`Lie::Relapse`].

use tidewater_chain::{Evidence, Vote};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, Phase, Welcome};

use super::{script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const CRASHED: HostId = 1;
const SMALL: HostId = 7;
const RETURNS_AT: Micros = 200 * SECOND;

/// 19% lie and 20% are down, and 2% more are for a while. No datagram is lost or late.
fn plan(seed: u64, returns_at: Micros) -> Plan {
    let crash = |host| (2 * SECOND, Fault::Crash { host, after_commands: 0 });
    Plan {
        lie: Some(Lie::Relapse),
        byzantine: vec![0],
        doomed: vec![CRASHED as _],
        faults: vec![crash(CRASHED), crash(SMALL), (returns_at, Fault::Restart(SMALL, None))],
        diameter: 100 * MS,
        transfers_per_s: 20,
        heal_at: returns_at,
        ..Plan::calm(seed, vec![19, 20, 11, 12, 12, 12, 12, 2])
    }
}

/// The oracle hears each word, and wants the chain to go on once the 2% are back.
fn the_witnesses_hold(commit_time: Micros) {
    for seed in 0..6 {
        let plan = plan(seed, RETURNS_AT);
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(2 * SECOND), Ok(()));
        world.hosts.iter_mut().for_each(|host| host.commit_time = commit_time);
        assert_eq!(world.run_until(Micros::MAX), Ok(()), "seed {seed}");
        assert!(status(&world, 2).stall.is_none(), "seed {seed}");
        let has_struck = world.hosts[2].disk.evidence.iter().any(|it| matches!(it, Evidence::Seals(_)));
        assert!(has_struck, "seed {seed}");
    }
}

/// No tick then finds a validator behind.
#[test]
fn if_final_blocks_take_no_time() {
    the_witnesses_hold(0);
}

#[test]
fn and_if_each_takes_a_quarter_of_a_millisecond() {
    the_witnesses_hold(250);
}

/// Plays until the 2% restart, with a liar that answers hellos and keeps the chain moving, but sends no final vote.
fn in_a_stretch<T>(seed: u64, returns_at: Micros, then: impl FnOnce(&mut World) -> T) -> T {
    with_reboots(0, seed, returns_at, then)
}

/// The same. One who has rebooted has no anchor, and so must wait for its fence.
fn with_reboots<T>(
    reboot_percent: u32,
    seed: u64,
    returns_at: Micros,
    then: impl FnOnce(&mut World) -> T,
) -> T {
    let plan = Plan {
        lie: Some(Lie::WithholdRepair),
        heal_at: RETURNS_AT,
        reboot_percent,
        ..plan(seed, returns_at)
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(2 * SECOND), Ok(()));
    let filter = |_, _: &_, message| match message {
        Message::Welcome(it) => {
            Some(Message::Welcome(Box::new(Welcome { finalized: 0, certified: 0, ..*it })))
        }
        other => withhold(other, |vote| !matches!(vote, Vote::Final(_))),
    };
    script(&mut world, 0, Box::new(filter), Box::new(|_, _, _, _| ()));
    assert_eq!(world.run_until(returns_at), Ok(()));
    then(&mut world)
}

/// Plays on until a block is final, and says how long that took.
fn await_finality(world: &mut World) -> Micros {
    let (began, before) = (world.now, status(world, 2).finalized_slot);
    let is_final = |&waited: &Micros| {
        assert_eq!(world.run_until(began + waited), Ok(()));
        status(world, 2).finalized_slot > before
    };
    (0..20 * SECOND).step_by(10 * MS as usize).find(is_final).expect("within 20 s")
}

/// It may have to sit out nine windows, however early or late in the stretch it comes back.
#[test]
fn a_validator_that_is_needed_passes_its_fence_within_ten_seconds() {
    for reboot_percent in [0, 100] {
        let time = |seed| with_reboots(reboot_percent, seed, (3 + seed % 8 * 3) * SECOND, await_finality);
        let times = Vec::from_iter((0..16).map(time));
        assert!(times.iter().all(|&time| time < 10 * SECOND), "{times:?}");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the stretch went on for")]
fn one_who_has_rebooted_ends_a_stretch_within_two_seconds() {
    for seed in 0..16 {
        let time = with_reboots(100, seed, (3 + seed % 8 * 3) * SECOND, await_finality);
        assert!(time < 10 * SECOND, "far worse than is known: {time} µs, in seed {seed}");
        assert!(time <= 2 * SECOND, "the stretch went on for {time} µs, in seed {seed}");
    }
}

#[test]
fn one_whose_log_is_anchored_ends_a_stretch_of_eleven_blocks_within_two_seconds() {
    let times =
        Vec::from_iter((0..6).map(|seed| in_a_stretch(seed, (9 + seed * 3) * SECOND, await_finality)));
    assert!(times.iter().all(|&time| time <= 2 * SECOND), "{times:?}");
}

/// Had they stopped to catch up, the leader of the moment would lose the rest of its window.
#[test]
fn those_who_hold_a_stretch_vote_and_serve_while_their_ledgers_work_through_it() {
    for seed in 0..4 {
        in_a_stretch(seed, 50 * SECOND, |world| {
            world.hosts.iter_mut().for_each(|host| host.commit_time = 4 * MS);
            await_finality(world);
            let settled = status(world, 2);
            assert!(settled.finalized_slot > settled.tip.slot + 64, "seed {seed}");
            for until in (world.now..world.now + SECOND).step_by(10 * MS as usize) {
                assert_eq!(world.run_until(until), Ok(()), "seed {seed}");
                let mut holders = (2..SMALL).map(|host| status(world, host));
                assert!(holders.all(|it| it.serving && it.phase == Phase::Voting), "seed {seed}");
            }
        });
    }
}

#[test]
fn a_validator_that_is_needed_ends_a_stretch_within_two_seconds() {
    for seed in 0..16 {
        let time = in_a_stretch(seed, (3 + seed % 8 * 3) * SECOND, await_finality);
        assert!(time <= 2 * SECOND, "the stretch went on for {time} µs, in seed {seed}");
    }
}
