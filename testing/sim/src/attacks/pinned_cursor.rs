//! Liars whose stake decides each quorum can leave a slot without any certificate, for good, while the chain moves on.
//! Whoever keeps asking about that slot never hears the votes that the chain is waiting for.

use tidewater_chain::{Slot, Vote, Window};
use tidewater_scenario::lie::Lie;
use tidewater_validator::Time;

use super::{blind_oracle, script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{Micros, SECOND};

const LEAVES_AT: Micros = 3 * SECOND;
const AWAY_SECONDS: [u64; 3] = [30, 45, 70];

/// 19% lie, and the 22% of host 4 are away from `LEAVES_AT` to `heal_at`. Says whether a later block becomes final.
fn resumes(seed: u64, heal_at: Micros, faults: Vec<(Micros, Fault)>) -> bool {
    let plan = Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        faults,
        heal_at,
        ..Plan::calm(seed, vec![19, 20, 20, 19, 22])
    };
    let cluster = Cluster::new(&plan);
    let is_led_by_those_left = |slot: &Slot| (1..=3).contains(&cluster.chain.leader(*slot));
    let hole = (13..).filter(|&slot| Window::starts_at(slot)).find(is_led_by_those_left);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(LEAVES_AT), Ok(()));

    // The liar only withholds: its final votes, its certificates, one notar vote, and at last everything.
    let silent_from = Time::from_micros(heal_at - 5 * SECOND);
    let sends = move |vote: Vote| !matches!(vote, Vote::Final(_)) && Some(vote.slot()) != hole;
    let filter = move |now, _: &_, message| withhold(message, sends).filter(|_| now < silent_from);
    script(&mut world, 0, Box::new(filter), Box::new(|_, _, _, _| ()));
    assert_eq!(world.run_until(heal_at + SECOND / 10), Ok(()));

    let stuck_at = status(&world, 1).window.last();
    blind_oracle(&mut world);
    (1..=85).any(|second| {
        assert_eq!(world.run_until(heal_at + second * SECOND), Ok(()));
        status(&world, 1).tip.slot > stuck_at
    })
}

fn always_resumes(faults: impl Fn(Micros) -> Vec<(Micros, Fault)>) {
    for (away, seed) in AWAY_SECONDS.into_iter().flat_map(|away| (0..12).map(move |seed| (away, seed))) {
        let heal_at = LEAVES_AT + away * SECOND;
        assert!(resumes(seed, heal_at, faults(heal_at)), "seed {seed} stays halted after {away} s");
    }
}

#[test]
fn the_chain_resumes_when_crashed_stake_returns() {
    let crash = Fault::Crash { host: 4, after_commands: 0 };
    always_resumes(|heal_at| vec![(LEAVES_AT, crash.clone()), (heal_at, Fault::Restart(4, None))]);
}

#[test]
fn the_chain_resumes_when_a_partition_heals() {
    always_resumes(|_| vec![(LEAVES_AT, Fault::Partition(vec![16, 16, 16, 16, 15]))]);
}
