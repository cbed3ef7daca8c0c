//! Forecasts that still miss a promise. Each is expected to fail, and `docs/known-issues.md` describes it.
//!
//! Any change to the validator shifts a seed's run, so each goes through seeds until the first that misses.

mod pestered;

use std::path::Path;

use tidewater_scenario::{Flags, Machines, Scenario, Step};
use tidewater_sim::forecast::{self, Forecast, Options};

use self::pestered::pestered_at_the_limit;

fn scenario(name: &str) -> Scenario {
    let scenario = Some(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name));
    Flags { scenario, protocol: Some(1), ..Flags::default() }.scenario().unwrap()
}

fn forecasts(scenario: Scenario) -> impl Iterator<Item = Forecast> {
    let options = Options { threads: 2.try_into().ok(), ..Options::default() };
    (1..=24).map(move |seed| forecast::run(Scenario { seed, ..scenario.clone() }, &options).unwrap())
}

/// A miss of over ten seconds is no known issue, and fails in other words.
#[track_caller]
fn assert_within_two_seconds(what: &str, ms: u64) {
    assert!(ms <= 10_000, "far worse than is known: {ms} ms");
    assert!(ms <= 2000, "{what} {ms} ms");
}

#[test]
#[should_panic(expected = "were final in one round")]
fn the_blocks_that_begin_an_overload_of_each_uplink_are_final_in_one_round() {
    let load = [(10.0, 1200.0), (6.0, 6000.0), (6.0, 300.0)].map(|(seconds, rate)| Step { seconds, rate });
    let forecast =
        Some(Machines { machine_mbit: Some(10), machine_queue_ms: Some(100), ..Machines::default() });
    let scenario =
        Scenario { load: load.to_vec(), drain_seconds: 1.0, forecast, ..scenario("burst-shared.toml") };
    for forecast in forecasts(scenario) {
        let percent = forecast.figures["one_round_percent"].as_f64().unwrap();
        assert!(percent >= 80.0, "far worse than is known: {percent}%");
        assert!(percent >= 100.0, "only {percent}% of the blocks were final in one round");
    }
}

#[test]
#[should_panic(expected = "an outcome took")]
fn a_region_that_was_cut_off_has_its_outcomes_within_two_seconds_of_the_heal() {
    for forecast in forecasts(scenario("cut-off-region.toml")) {
        assert_within_two_seconds("an outcome took", forecast.slot_decided_max_ms);
    }
}

#[test]
#[should_panic(expected = "funded transfers expired")]
fn a_long_stretch_that_is_not_final_only_delays_transfers() {
    let load = vec![Step { seconds: 80.0, rate: 100.0 }];
    for forecast in forecasts(Scenario { load, ..scenario("relapse.toml") }) {
        assert!(forecast.unanswered <= 6_000, "far worse than is known: {}", forecast.unanswered);
        assert!(forecast.unanswered == 0, "{} funded transfers expired", forecast.unanswered);
    }
}

#[test]
#[should_panic(expected = "the p99 is")]
fn liars_questions_do_not_slow_machines_that_carry_no_more_than_the_pace() {
    for forecast in forecasts(pestered_at_the_limit()) {
        assert_within_two_seconds("the p99 is", forecast.p99_ms);
    }
}

/// A till's no comes after twelve blocks. The other half of its ten seconds is for the client's own work.
#[test]
#[should_panic(expected = "twelve blocks take")]
fn slow_syncs_leave_a_till_half_of_its_ten_seconds() {
    let forecast = Some(Machines { sync_ms: Some(900), ..Machines::default() });
    let load = vec![Step { seconds: 30.0, rate: 20.0 }];
    for forecast in forecasts(Scenario { validators: 9, load, forecast, ..scenario("thin-links.toml") }) {
        let took_ms = 12.0 * forecast.figures["block_interval_mean_ms"].as_f64().unwrap();
        assert!(took_ms <= 7000.0, "far worse than is known: {took_ms} ms");
        assert!(took_ms <= 5000.0, "twelve blocks take {took_ms} ms");
    }
}

#[test]
#[should_panic(expected = "was certified only after")]
fn one_who_comes_back_over_a_thin_line_has_its_certificates_within_two_seconds() {
    for Forecast { violations, slot_certified_max_ms: ms, .. } in forecasts(scenario("thin-return.toml")) {
        assert!(ms <= 4000, "far worse than is known: {ms} ms");
        let (late, others): (Vec<_>, Vec<_>) =
            violations.iter().partition(|it| it.contains("was certified only after"));
        assert!(others.is_empty(), "{others:?}");
        assert!(late.is_empty(), "{late:?}");
    }
}

/// No promise covers this, for 39% is down. With no limit on the machines, these slots take under a second.
#[test]
#[should_panic(expected = "a slot was certified after")]
fn machines_at_their_limit_certify_within_two_seconds_though_every_vote_is_needed() {
    let forecast =
        Some(Machines { per_machine: 10, machine_datagrams_per_s: Some(6_000), ..Machines::default() });
    let scenario = Scenario { validators: 40, forecast, ..scenario("forecast-stall-feeds-itself.toml") };
    for ms in forecasts(scenario).map(|it| it.slot_certified_max_ms) {
        assert_within_two_seconds("a slot was certified after", ms);
    }
}

/// They have half of what `a_launch_on_machines_that_are_too_small_is_only_slow` has. Nobody is down, and nobody lies.
#[test]
#[should_panic(expected = "machines that are far too small made Some(")]
fn machines_that_are_far_too_small_make_a_block_every_three_seconds() {
    let machines = Machines { per_machine: 10, machine_datagrams_per_s: Some(2_000), ..Machines::default() };
    let crowded = scenario("forecast-stall-feeds-itself.toml");
    let scenario = Scenario { validators: 40, faults: Vec::new(), forecast: Some(machines), ..crowded };
    for seed in 1..=24 {
        let options = Options { threads: 2.try_into().ok(), ..Options::default() };
        let forecast = forecast::run(Scenario { seed, ..scenario.clone() }, &options);
        let blocks = forecast.unwrap().figures["blocks"].as_u64();
        assert!(blocks >= Some(2), "far worse than is known: {blocks:?}");
        assert!(blocks >= Some(12), "machines that are far too small made {blocks:?} blocks in 36 s");
    }
}
