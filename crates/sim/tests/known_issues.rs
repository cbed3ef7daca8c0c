//! Forecasts that still miss a promise. Each is expected to fail, and the README's known issues describe it.
//!
//! Any change to the validator shifts a seed's run, so each goes through seeds until the first that misses.

use std::path::Path;

use tidewater_scenario::{Flags, Machines, Scenario, Step};
use tidewater_sim::forecast::{self, Forecast, Options};

fn scenario(name: &str) -> Scenario {
    let scenario = Some(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name));
    Flags { scenario, ..Flags::default() }.scenario().unwrap()
}

fn forecasts(scenario: Scenario) -> impl Iterator<Item = Forecast> {
    let options = Options { threads: 2.try_into().ok(), ..Options::default() };
    (1..=24).map(move |seed| forecast::run(Scenario { seed, ..scenario.clone() }, &options).unwrap())
}

#[test]
#[should_panic(expected = "leaders in a row were skipped")]
fn a_sudden_overload_costs_no_two_leaders_in_a_row() {
    for forecast in forecasts(scenario("thin-links.toml")) {
        let skipped = forecast.honest_leaders_skipped_in_a_row;
        assert!(skipped < 2, "{skipped} leaders in a row were skipped");
    }
}

#[test]
#[should_panic(expected = "an outcome took")]
fn a_region_that_was_cut_off_has_its_outcomes_within_two_seconds_of_the_heal() {
    for forecast in forecasts(scenario("cut-off-region.toml")) {
        assert!(forecast.slot_decided_max_ms <= 2000, "an outcome took {} ms", forecast.slot_decided_max_ms);
    }
}

#[test]
#[should_panic(expected = "funded transfers expired")]
fn a_long_stretch_that_is_not_final_only_delays_transfers() {
    let load = vec![Step { seconds: 80.0, rate: 100.0 }];
    for forecast in forecasts(Scenario { load, ..scenario("relapse.toml") }) {
        assert!(forecast.unanswered == 0, "{} funded transfers expired", forecast.unanswered);
    }
}

#[test]
#[should_panic(expected = "the p99 is")]
fn liars_questions_do_not_slow_machines_that_carry_no_more_than_the_pace() {
    let forecast = Some(Machines { machine_datagrams_per_s: Some(1_333), ..Machines::default() });
    let mut scenario =
        Scenario { validators: 40, rate: 100.0, seconds: 30.0, forecast, ..scenario("pester.toml") };
    scenario.tuning.insert("send_datagrams_per_s".into(), 1_333.into());
    for forecast in forecasts(scenario) {
        assert!(forecast.p99_ms <= 2000, "the p99 is {} ms", forecast.p99_ms);
    }
}
