//! A validator that is needed restarts again and again. Whenever it is down the others lack words on a healthy network, and
//! their wait for words grows. They must not spend it on words that will never come.

use tidewater_validator::Message;

use super::{script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const LIAR: HostId = 1;
const NEEDED: HostId = 3;
const DOWN: HostId = 4;

/// Runs until a certificate takes the others to another window, and says how long that took.
fn await_next_window(world: &mut World) -> Micros {
    let (began, window) = (world.now, status(world, 0).window);
    while status(world, 0).window == window {
        assert!(world.now < began + 60 * SECOND, "the chain stands");
        assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
    }
    world.now - began
}

fn plan(seed: u64, stakes: [u64; 5]) -> Plan {
    Plan {
        doomed: vec![DOWN as _],
        faults: vec![(SECOND, Fault::Crash { host: DOWN, after_commands: 0 })],
        heal_at: 3_600 * SECOND,
        transfers_per_s: 0,
        diameter: 10 * MS,
        ..Plan::calm(seed, stakes.to_vec())
    }
}

/// 18% is down, and 24% is killed as each window begins. How long does each window last, from the restart on?
fn waits(seed: u64, down_for: Micros) -> Vec<Micros> {
    let plan = plan(seed, [19, 19, 20, 24, 18]);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(6 * SECOND), Ok(()));
    await_next_window(&mut world);
    Vec::from_iter((0..100).map(|_| restart(&mut world, down_for)))
}

/// Restarts the needed validator, and says how long the window lasts from then on.
fn restart(world: &mut World, down_for: Micros) -> Micros {
    assert_eq!(world.crash(NEEDED), Ok(()));
    assert_eq!(world.run_until(world.now + down_for), Ok(()));
    assert_eq!(world.restart(NEEDED, None), Ok(()));
    await_next_window(world)
}

#[test]
fn restarts_of_a_needed_validator_leave_slots_within_two_seconds() {
    for (seed, down_for) in [(0, 100 * MS), (1, 300 * MS), (2, 600 * MS), (3, SECOND)] {
        let waits = waits(seed, down_for);
        assert!(waits.iter().all(|&wait| wait <= 2 * SECOND), "{waits:?} in seed {seed}");
    }
}

/// In these, over a fifth is down if the one who restarts is counted.
mod beyond_a_fifth {
    use tidewater_chain::ValidatorId;
    use tidewater_validator::Phase;

    use super::*;

    /// The honest validators that never stop.
    const OBSERVERS: [ValidatorId; 2] = [0, 2];

    /// Until when the needed validator counts as crashed. The promise has it so until it votes.
    #[derive(Clone, Copy, PartialEq)]
    enum Until {
        ItVotes,
        ItRuns,
    }

    /// Restarts the needed validator, and runs until the next window. At each observer a slot has two seconds, from when all
    /// earlier ones are certified until it is. They do not begin while the needed validator counts as `crashed`.
    fn restart_and_time_slots(world: &mut World, restarts: u32, crashed: Until) {
        assert_eq!(world.crash(NEEDED), Ok(()));
        assert_eq!(world.run_until(world.now + 100 * MS), Ok(()));
        assert_eq!(world.restart(NEEDED, None), Ok(()));
        let (started, window) = (world.now, status(world, 0).window);
        let mut absent_until = started;
        while status(world, 0).window == window {
            assert!(world.now <= started + 4 * 2 * SECOND, "a window is long, after {restarts} restarts");
            let (before, awaited) = (world.now, OBSERVERS.map(|id| (id, world.oracle.frontier(id))));
            assert_eq!(world.run_until(before + MS), Ok(()));
            if crashed == Until::ItVotes && status(world, NEEDED).phase != Phase::Voting {
                absent_until = before;
            }
            for (id, (slot, began)) in awaited {
                let (next, since) = world.oracle.frontier(id);
                let wait = if next > slot { since } else { world.now } - began.max(absent_until);
                assert!(
                    wait <= 2 * SECOND,
                    "a slot is long: {id} has waited {wait} µs for slot {slot}, after {restarts} restarts"
                );
            }
        }
    }

    fn assert_two_seconds(stakes: [u64; 5], has_liar: bool, restarts: u32, crashed: Until) {
        let plan = plan(0, stakes);
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(6 * SECOND), Ok(()));
        if has_liar {
            world.hosts[LIAR].honest = false;
            world.oracle.on_crash(LIAR as _);
            let lie = |_, _: &_, message| match message {
                Message::Witnessed(..) | Message::Words(..) => None,
                Message::Votes(_) => Some(Message::Ready),
                other => withhold(other, |_| false),
            };
            script(&mut world, LIAR, Box::new(lie), Box::new(|_, _, _, _| {}));
        }
        await_next_window(&mut world);
        (1..=restarts).for_each(|restarts| restart_and_time_slots(&mut world, restarts, crashed));
    }

    /// 30% is down, which is more than the two seconds are promised for, and 15% restarts.
    #[test]
    fn restarts_of_one_with_under_a_fifth_leave_slots_within_two_seconds() {
        assert_two_seconds([18, 18, 19, 15, 30], false, 100, Until::ItVotes);
    }

    /// 12% is down, and 12% restarts. The liar has 19%, and is heard, but gives neither word nor vote.
    #[test]
    fn so_do_restarts_of_one_that_is_needed_because_a_liar_withholds() {
        assert_two_seconds([28, 19, 29, 12, 12], true, 100, Until::ItVotes);
    }

    /// The same, timed from the start. The liar says that it is ready, so nothing but the stall shows that the other is needed.
    #[test]
    fn one_that_is_needed_beside_a_liar_ends_a_stall_within_two_seconds_of_its_start() {
        assert_two_seconds([28, 19, 29, 12, 12], true, 5, Until::ItRuns);
    }
}
