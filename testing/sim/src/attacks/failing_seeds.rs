//! Drawn seeds that have shown a bug. Any change of timing can make one pass without mending its cause.

use crate::oracle::Stop;
use crate::plan::Plan;
use crate::play;

fn assert_passes(seed: u64) {
    assert_plan_passes(&Plan::draw(seed));
}

/// Each timing makes the wires a microsecond longer.
fn assert_passes_under_timings(seed: u64, timings: u64) {
    for extra in 0..timings {
        let plan = Plan::draw(seed);
        assert_plan_passes(&Plan { diameter: plan.diameter + extra, ..plan });
    }
}

fn assert_plan_passes(plan: &Plan) {
    if let Err(Stop::Violation(check, detail)) = play(plan, false).0 {
        panic!("{check}: {detail}");
    }
}

#[test]
fn state_is_within_its_bound_as_a_long_stretch_before_a_boundary_becomes_final() {
    assert_passes(7_732_020);
}

#[test]
fn timeouts_outgrow_delays_of_five_seconds_within_four_minutes() {
    assert_passes(1_736_321);
}

#[test]
fn an_honest_leader_keeps_its_slots_in_the_first_window_after_a_needed_witness_passes_its_fence() {
    // About one timing in twelve showed it.
    assert_passes_under_timings(750_945, 128);
}

#[test]
fn seeds_that_showed_those_two_issues_under_another_timing_pass() {
    assert_passes(1_733_591);
    assert_passes(750_945);
}

#[test]
fn blocks_that_leave_with_a_committee_between_two_turnovers_may_be_unavailable() {
    assert_passes(3_530_301);
}

#[test]
fn one_that_learns_of_an_epochs_end_long_before_its_blocks_catches_up_before_it_votes() {
    assert_passes(3_008_000_020);
}

#[test]
fn a_change_follows_a_turnover_whose_leavers_stop_at_once() {
    assert_passes(3_003_001_058);
}

#[test]
fn history_that_was_filled_in_from_the_leavers_outlasts_a_restart() {
    assert_passes(3_003_001_023);
}

#[test]
fn one_that_trailed_leads_again_soon_after_the_healing_with_short_slots() {
    assert_passes(4_072_350_048);
}

#[test]
fn a_member_that_gets_an_old_copy_of_its_shares_has_those_that_are_due_after_an_upheaval() {
    [8_630_862, 3_008_311_584, 3_008_312_038, 3_008_316_167].into_iter().for_each(assert_passes);
}

#[test]
fn a_validator_whose_clock_is_fast_excuses_nobody_early() {
    [3_002_311_286, 3_072_311_407, 4_072_350_526].into_iter().for_each(assert_passes);
}
