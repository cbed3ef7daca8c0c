//! Liars whose stake decides each quorum can withhold their final votes, and so make a long chain that is not final.
//! Stake that returns must fetch all of it before it can vote for a block.

use tidewater_chain::{SLOTS_PER_WINDOW, Slot, Vote};
use tidewater_scenario::lie::Lie;
use tidewater_validator::Time;

use super::{blind_oracle, script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::withholding::Withholding;
use crate::world::World;
use crate::{MS, Micros, SECOND, play};

const LEAVES_AT: Micros = 3 * SECOND;
const RETURNS_AT: Micros = 123 * SECOND;

/// 19% lie, and the 22% of host 4 are cut off for two minutes.
fn cut_off(seed: u64) -> Plan {
    Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        faults: vec![(LEAVES_AT, Fault::Partition(vec![16, 16, 16, 16, 15]))],
        heal_at: RETURNS_AT,
        transfers_per_s: 0,
        ..Plan::calm(seed, vec![19, 20, 20, 19, 22])
    }
}

/// How long after its return is the stretch final?
fn time_to_finality(seed: u64) -> Micros {
    let plan = cut_off(seed);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(LEAVES_AT), Ok(()));
    let filter = |now, _: &_, message| {
        withhold(message, |vote| !matches!(vote, Vote::Final(_)))
            .filter(|_| now < Time::from_micros(RETURNS_AT))
    };
    script(&mut world, 0, Box::new(filter), Box::new(|_, _, _, _| ()));
    assert_eq!(world.run_until(RETURNS_AT), Ok(()));
    let before = status(&world, 1);
    assert!(before.window.first() > before.tip.slot + 200, "the stretch is long");
    blind_oracle(&mut world);
    let is_final = |&waited: &Micros| {
        assert_eq!(world.run_until(RETURNS_AT + waited), Ok(()));
        status(&world, 1).finalized_slot > before.finalized_slot
    };
    (1..600).map(|tenths| tenths * SECOND / 10).find(is_final).expect("within a minute")
}

#[test]
fn stake_that_returns_to_a_long_stretch_makes_it_final_within_two_seconds() {
    let times = Vec::from_iter((0..8).map(time_to_finality));
    assert!(times.iter().all(|&time| time <= 2 * SECOND), "{times:?}");
}

/// Host 4 fetches the stretch from its end, so it executes all of it at once, and has no certificates for most of it.
#[test]
fn nothing_is_kept_of_a_long_stretch_once_the_ledger_has_passed_it() {
    for seed in 0..4 {
        let faults = vec![
            (LEAVES_AT, Fault::Withhold(Box::new(Withholding::FINAL_VOTES))),
            (LEAVES_AT, Fault::Partition(vec![16, 16, 16, 16, 15])),
        ];
        let plan = Plan { faults, heal_at: 2 * RETURNS_AT, ..cut_off(seed) };
        assert_eq!(play(&plan, false).0, Ok(()), "seed {seed}");
    }
}

/// Plays a stretch that ends at `heal_at`, and takes `commit_time` for each of its blocks. Gives the slots that honest leaders
/// lose once it is final, each with whether it is host 4's, and all the other honest had voted to skip it while that was cut off.
fn lost_slots(seed: u64, heal_at: Micros, commit_time: Micros) -> Vec<(Slot, bool)> {
    let mut plan = Plan { heal_at, diameter: 20 * MS, commit_time, ..cut_off(seed) };
    plan.faults.push((LEAVES_AT, Fault::Withhold(Box::new(Withholding::FINAL_VOTES))));
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(plan.heal_at), Ok(()), "seed {seed}");
    let healed_in = status(&world, 1).window.first();
    let cast = [1, 2, 3].map(|id| Vec::from_iter(world.oracle.cast_by(id)));
    let was_lost_before =
        |slot| cluster.chain.leader(slot) == 4 && cast.iter().all(|it| it.contains(&Vote::Skip(slot)));
    assert_eq!(world.run_until(Micros::MAX), Ok(()), "seed {seed}");
    let finals = world.hosts[1].disk.finals().iter();
    let ended = finals.skip_while(|it| it.block.header().slot < healed_in || it.finality.is_none());
    let skipped = ended.skip(1).map(|it| it.block.header()).flat_map(|it| it.parent.slot + 1..it.slot);
    skipped.filter(|&slot| cluster.chain.leader(slot) != 0).map(|it| (it, was_lost_before(it))).collect()
}

fn check_that_no_honest_leader_loses_a_slot(seed: u64, heal_at: Micros, commit_time: Micros) {
    assert_eq!(lost_slots(seed, heal_at, commit_time), [], "an honest leader loses slots in seed {seed}");
}

/// If each asked for the one-round certificates of all the blocks that it commits, votes would wait behind those
/// questions. A minute's stretch at 5 ms a block stands for five minutes' at 1 ms.
#[test]
fn committing_a_long_stretch_costs_no_honest_leader_its_window() {
    (0..8).for_each(|seed| check_that_no_honest_leader_loses_a_slot(seed, 60 * SECOND, 5 * MS));
}

#[test]
fn slots_take_under_two_seconds_while_a_far_longer_stretch_is_committed() {
    check_that_no_honest_leader_loses_a_slot(0, 240 * SECOND, 5 * MS);
}

/// It takes over a second, in which votes must be read, and a leader must not take itself for behind.
#[test]
fn committing_a_stretch_of_two_minutes_costs_no_honest_leader_a_slot() {
    for seed in [0, 1, 3, 5, 6, 7] {
        check_that_no_honest_leader_loses_a_slot(seed, 120 * SECOND, 5 * MS);
    }
    // Here the window after the heal is host 4's, and has been skipped ahead before anything is committed.
    for seed in [2, 4] {
        let lost = lost_slots(seed, 120 * SECOND, 5 * MS);
        assert!(
            lost.len() as u64 <= SLOTS_PER_WINDOW && lost.iter().all(|it| it.1),
            "{lost:?} in seed {seed}"
        );
    }
}
