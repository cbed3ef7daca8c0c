//! Forecasts that still miss a promise. Each is expected to fail, and `docs/known-issues.md` describes it.
//!
//! Any change to the validator shifts a seed's run, so each plays 24. A miss that is far worse than is known, in any of
//! them, fails in other words.

mod common;

use std::cell::Cell;
use std::sync::LazyLock;

use tidewater_scenario::{Machines, Scenario, Step};
use tidewater_sim::forecast::{self, Forecast, Options};

use self::common::{assert_missed_only_under, on_each_seed, pestered_at_the_limit, read};

fn scenario(name: &str) -> Scenario {
    read(name, None)
}

/// One `figure` for each seed.
fn figures<T>(scenario: Scenario, figure: impl Fn(Forecast) -> T) -> Vec<T> {
    let options = Options { threads: 2.try_into().ok(), ..Options::default() };
    let play = |seed| forecast::run(Scenario { seed, ..scenario.clone() }, &options).unwrap();
    on_each_seed(play).map(figure).collect()
}

#[track_caller]
fn assert_within_two_seconds(what: &str, ms: &[u64]) {
    assert!(ms.iter().all(|&it| it <= 10_000), "far worse than is known: {ms:?} ms");
    assert!(ms.iter().all(|&it| it <= 2000), "{what} {ms:?} ms");
}

#[test]
#[should_panic(expected = "were final in one round")]
fn the_blocks_that_begin_an_overload_of_each_uplink_are_final_in_one_round() {
    let load = [(10.0, 1200.0), (6.0, 6000.0), (6.0, 300.0)].map(|(seconds, rate)| Step { seconds, rate });
    let forecast =
        Some(Machines { machine_mbit: Some(10), machine_queue_ms: Some(100), ..Machines::default() });
    let scenario =
        Scenario { load: load.to_vec(), drain_seconds: 1.0, forecast, ..scenario("burst-shared.toml") };
    let percents = figures(scenario, |it| it.figures["one_round_percent"].as_f64().unwrap());
    assert!(percents.iter().all(|&it| it >= 80.0), "far worse than is known: {percents:.1?}%");
    assert!(
        percents.iter().all(|&it| it >= 100.0),
        "only {percents:.1?}% of the blocks were final in one round"
    );
}

#[test]
#[should_panic(expected = "an outcome took")]
fn a_region_that_was_cut_off_has_its_outcomes_within_two_seconds_of_the_heal() {
    let ms = figures(scenario("cut-off-region.toml"), |it| it.slot_decided_max_ms);
    assert_within_two_seconds("an outcome took", &ms);
}

#[test]
#[should_panic(expected = "funded transfers expired")]
fn a_long_stretch_that_is_not_final_only_delays_transfers() {
    let load = vec![Step { seconds: 80.0, rate: 100.0 }];
    let expired = figures(Scenario { load, ..scenario("relapse.toml") }, |it| it.unanswered);
    assert!(expired.iter().all(|&it| it <= 6_000), "far worse than is known: {expired:?}");
    assert!(expired.iter().all(|&it| it == 0), "{expired:?} funded transfers expired");
}

#[test]
#[should_panic(expected = "the p99 is")]
fn liars_questions_do_not_slow_machines_that_carry_no_more_than_the_pace() {
    assert_within_two_seconds("the p99 is", &figures(pestered_at_the_limit(), |it| it.p99_ms));
}

/// A till's no comes after twelve blocks. The other half of its ten seconds is for the client's own work.
#[test]
#[should_panic(expected = "twelve blocks take")]
fn slow_syncs_leave_a_till_half_of_its_ten_seconds() {
    let forecast = Some(Machines { sync_ms: Some(900), ..Machines::default() });
    let load = vec![Step { seconds: 30.0, rate: 20.0 }];
    let scenario = Scenario { validators: 9, load, forecast, ..scenario("thin-links.toml") };
    let ms = figures(scenario, |it| 12.0 * it.figures["block_interval_mean_ms"].as_f64().unwrap());
    assert!(ms.iter().all(|&it| it <= 7000.0), "far worse than is known: {ms:.0?} ms");
    assert!(ms.iter().all(|&it| it <= 5000.0), "twelve blocks take {ms:.0?} ms");
}

/// In each seed, the longest wait for a certificate, and the most honest leaders in a row that were skipped.
static THIN_RETURNS: LazyLock<(Vec<u64>, Vec<usize>)> = LazyLock::new(|| {
    let was_late = Cell::new(false);
    let misses = |it: Forecast| {
        let (ms, in_a_row) = (it.slot_certified_max_ms, it.honest_leaders_skipped_in_a_row);
        // Up to the first seed with a late certificate, nothing else may be wrong.
        let is_only_late = it.violations.iter().all(|it| it.contains("was certified only after"));
        assert!(was_late.get() || is_only_late, "{:?}", it.violations);
        was_late.set(was_late.get() || !it.violations.is_empty());
        assert!(it.unanswered == 0 && ms <= 4000 && in_a_row <= 2, "far worse than is known: {it}");
        (ms, in_a_row)
    };
    figures(scenario("thin-return.toml"), misses).into_iter().unzip()
});

#[test]
#[should_panic(expected = "a certificate took")]
fn one_who_comes_back_over_a_thin_line_has_its_certificates_within_two_seconds() {
    assert_within_two_seconds("a certificate took", &THIN_RETURNS.0);
}

#[test]
fn one_who_comes_back_over_a_thin_line_costs_no_two_leaders_in_a_row() {
    assert_missed_only_under(&[1], &THIN_RETURNS.1, |&it| it < 2);
}

/// No promise covers this, for 39% is down. With no limit on the machines, these slots take under a second.
#[test]
#[should_panic(expected = "a slot was certified after")]
fn machines_at_their_limit_certify_within_two_seconds_though_every_vote_is_needed() {
    let forecast =
        Some(Machines { per_machine: 10, machine_datagrams_per_s: Some(6_000), ..Machines::default() });
    let scenario = Scenario { validators: 40, forecast, ..scenario("forecast-stall-feeds-itself.toml") };
    assert_within_two_seconds(
        "a slot was certified after",
        &figures(scenario, |it| it.slot_certified_max_ms),
    );
}

/// They have half of what `a_launch_on_machines_that_are_too_small_is_only_slow` has. Nobody is down, and nobody lies.
#[test]
#[should_panic(expected = "machines that are far too small made")]
fn machines_that_are_far_too_small_make_a_block_every_three_seconds() {
    let machines = Machines { per_machine: 10, machine_datagrams_per_s: Some(2_000), ..Machines::default() };
    let crowded = scenario("forecast-stall-feeds-itself.toml");
    let scenario = Scenario { validators: 40, faults: Vec::new(), forecast: Some(machines), ..crowded };
    let blocks = figures(scenario, |it| it.figures["blocks"].as_u64().unwrap());
    assert!(blocks.iter().all(|&it| it >= 2), "far worse than is known: {blocks:?}");
    assert!(
        blocks.iter().all(|&it| it >= 12),
        "machines that are far too small made {blocks:?} blocks in 36 s"
    );
}
