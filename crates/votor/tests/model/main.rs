//! An exhaustive check of the real voting code within small bounds. `spec/README.md` says what it covers.

mod boundary;
mod fence;
mod leaps;
mod properties;
mod restore;
mod resume;
mod runs;
mod search;
mod signing;
mod steps;
mod walk;
mod world;

use std::ops::RangeInclusive;

use tidewater_chain::{Slot, Stake};

use properties::Violation;
use search::explore;
use world::World;

/// Explores every state with a liar of 19%. A window ends with slot 4.
fn check(honest: &[Stake], slots: RangeInclusive<Slot>) {
    let world = World::new(honest, 19, slots.clone());
    let report = explore(&world, |_| true);
    println!("{honest:?}, slots {slots:?}: {} states", report.states);
    if let Some((violation, state)) = report.violations.first_key_value() {
        let logs: Vec<Vec<_>> = state.iter().map(|&log| world.votes_in(log).collect()).collect();
        panic!("{violation:?} once the honest validators have cast {logs:?}");
    }
    // A search that never got anywhere would find nothing wrong.
    assert_eq!(report.votes, world.votes_where(|_| true), "some vote was never cast");
    assert_eq!(report.certificates, world.claims_where(|_| true), "some certificate was never made");
}

#[test]
fn three_honest_validators_across_a_window_boundary() {
    check(&[41, 20, 20], 4..=5);
}

#[test]
fn three_honest_validators_within_a_window() {
    check(&[41, 20, 20], 3..=4);
}

#[test]
fn other_stakes_in_one_slot() {
    check(&[21, 20, 20, 20], 4..=4);
    check(&[27, 27, 27], 4..=4);
}

#[test]
#[ignore = "takes minutes on 8 cores, in a release build"]
fn more_validators() {
    check(&[27, 27, 27], 4..=5);
    check(&[40, 21, 20], 4..=5);
    check(&[21, 20, 20, 20], 4..=5);
}

#[test]
#[ignore = "takes minutes on 8 cores, in a release build"]
fn more_slots() {
    check(&[41, 40], 3..=5);
    check(&[41, 40], 4..=6);
}

#[test]
fn a_liar_of_a_fifth_or_more_can_fork_the_chain() {
    for (honest, liar) in [([40, 40], 20), ([30, 30], 40)] {
        let report = explore(&World::new(&honest, liar, 4..=5), |violation| violation == Violation::Fork);
        assert!(report.violations.contains_key(&Violation::Fork));
    }
}

/// White paper, Example 44: only 62% votes, and the leader splits it in half.
#[test]
fn the_known_stall_is_found() {
    let report = explore(&World::new(&[31, 31], 38, 4..=4), |violation| violation == Violation::Stuck);
    assert!(report.violations.contains_key(&Violation::Stuck));
}

#[test]
fn a_lost_disk_without_a_fence_can_fork_the_chain() {
    let mut world = World::new(&[41, 40], 19, 4..=5);
    world.unfenced = true;
    let report = explore(&world, |violation| violation == Violation::Fork);
    assert!(report.violations.contains_key(&Violation::ConflictingVotes));
    assert!(report.violations.contains_key(&Violation::Fork));
}

#[test]
fn validators_that_keep_running_do_nothing_that_the_model_misses() {
    let world = World::new(&[41, 20, 20], 19, 4..=5);
    assert_eq!(walk::walk(&world, 500), world.votes_where(|_| true));
}

#[test]
#[ignore = "takes minutes, in a release build"]
fn more_walks() {
    for (honest, slots) in [(&[21, 20, 20, 20][..], 3..=5), (&[41, 20, 20], 3..=5), (&[41, 40], 4..=6)] {
        walk::walk(&World::new(honest, 19, slots), 3000);
    }
}
