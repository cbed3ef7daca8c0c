//! Small forecasts on machines that are short of processor, and with clients that fail over.

use std::fs;
use std::path::Path;

use serde_json::json;
use tidewater_scenario::Flags;
use tidewater_sim::forecast::{self, Forecast, Options};
use tidewater_validator::Counter;

/// Ten validators on five continents, and `more`. A file `machines.json` lies beside the scenario.
fn try_to_play(more: &str, machines: &str, threads: usize) -> anyhow::Result<Forecast> {
    let dir = tempfile::tempdir()?;
    let profile = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../profiles/five-continents.toml");
    let path = dir.path().join("scenario.toml");
    fs::write(&path, format!("profile.file = {profile:?}\nvalidators = 10\n{more}"))?;
    fs::write(dir.path().join("machines.json"), machines)?;
    let scenario = Flags { scenario: Some(path), ..Flags::default() }.scenario()?;
    forecast::run(scenario, &Options { threads: threads.try_into().ok(), ..Options::default() })
}

fn play(more: &str) -> Forecast {
    try_to_play(more, "", 1).unwrap()
}

fn figure(forecast: &Forecast, pointer: &str) -> f64 {
    forecast.figures.pointer(pointer).and_then(|it| it.as_f64()).unwrap_or(f64::INFINITY)
}

/// A fleet of one load host, and one machine that loses this much of its time.
fn fleet(stolen_percent: u64) -> String {
    json!({
        "load": [{ "busy_percent": 100, "stolen_percent": 90 }],
        "validators": [{ "busy_percent": 100, "stolen_percent": stolen_percent, "datagrams_out": 9000 }],
    })
    .to_string()
}

#[test]
fn validators_that_share_too_few_cores_carry_less() {
    let carried = |cores| {
        let scenario = format!(
            "rate = 4000\nseconds = 9\ndrain_seconds = 0\nmachine.cores = {cores}\nforecast.cost_factor = 4"
        );
        figure(&play(&scenario), "/final_per_s")
    };
    let (ample, short) = (carried(16), carried(2));
    assert!(ample > 3_800.0 && (100.0..3_200.0).contains(&short), "{ample} and {short}");
}

#[test]
fn time_is_stolen_as_from_the_recorded_machines_that_ran_validators() {
    let scenario = "rate = 200\nseconds = 6\nforecast = { cores = 8, recorded = 'machines.json' }";
    let [sound, robbed] = [0, 50].map(|percent| try_to_play(scenario, &fleet(percent), 1).unwrap());
    assert!(sound.passed() && sound.p99_ms < 900, "{sound}");
    assert!(figure(&robbed, "/p50_ms") > figure(&sound, "/p50_ms") + 200.0, "{robbed}");
}

/// So many validators with as many tenths of the stake lose a third of their time in short bursts, which none trails for.
fn robbed(tenths: u32) -> Forecast {
    play(&format!(
        "rate = 200\nseconds = 30\n[[group]]\nname = 'weak'\ncount = {tenths}\nstake_percent = {tenths}0\n\
         machine = {{ stolen_percent = 35, burst_ms = 20 }}"
    ))
}

#[test]
fn a_starved_minority_resigns_its_windows_ahead_of_time() {
    let forecast = robbed(3);
    let has = |counter| forecast.count(counter) > 0;
    assert!(forecast.passed() && !has(Counter::Timeouts) && !has(Counter::Trailed), "{forecast}");
    assert!((2.0..12.0).contains(&figure(&forecast, "/windows_resigned")), "{forecast}");
    assert_eq!(figure(&forecast, "/windows_skipped"), 0.0, "{forecast}");
}

#[test]
fn a_starved_majority_goes_on_leading() {
    let forecast = robbed(8);
    assert!(forecast.passed() && figure(&forecast, "/windows_resigned") == 0.0, "{forecast}");
}

#[test]
fn shared_cores_and_roaming_clients_fare_alike_on_any_number_of_threads() {
    let scenario = "rate = 500\nseconds = 3\nclients = 200\n[forecast]\ncores = 1\nper_machine = 2\n\
        recorded = 'machines.json'\nmachine_datagrams_per_s = 20_000\nroaming_clients = true";
    let [one, three] = [1, 3].map(|threads| try_to_play(scenario, &fleet(20), threads).unwrap());
    assert_eq!((one.unanswered, &one.figures["seconds"]), (0, &three.figures["seconds"]));
}

#[test]
fn roaming_clients_leave_a_home_that_dies_and_every_transfer_is_answered_once() {
    let forecast = play(
        "rate = 500\nseconds = 6\nforecast.roaming_clients = true\n\
         fault = [{ at_s = 2, action = 'kill', validators = { region = 'sydney' } }]",
    );
    assert!(forecast.passed() && figure(&forecast, "/by_region/sydney/final") > 150.0, "{forecast}");
    assert_eq!(figure(&forecast, "/offered"), figure(&forecast, "/final"));
}

#[test]
fn a_degraded_region_is_slow_for_its_clients_until_the_heal() {
    let forecast = play(
        "load = [{ seconds = 4, rate = 300 }, { seconds = 3, rate = 300 }, { seconds = 4, rate = 300 }]\n\
         fault = [{ at_s = 0, action = 'degrade', validators = { region = 'sydney' }, delay_ms = 300, loss_percent = 5 },\n\
         { at_s = 5, action = 'heal' }]",
    );
    let p50 = |step| figure(&forecast, &format!("/by_step/{step}/by_region/sydney/p50_ms"));
    assert!(p50(0) > p50(2) + 400.0, "{} and {}", p50(0), p50(2));
}

#[test]
fn mistakes_about_machines_are_named() {
    for (more, machines, named) in [
        ("forecast.recorded = 'machines.json'", "{}", "need `cores`"),
        ("forecast = { cores = 8, recorded = 'machines.json' }", "{}", "has sent datagrams"),
        ("forecast = { cores = 8, recorded = 'other.json' }", "", "other.json"),
        ("forecast.cores = 0", "", "at least 0.1"),
        ("machine.stolen_percent = 100", "", "from 0 to 90"),
        ("machine.burst_ms = 0", "", "burst_ms"),
    ] {
        let error = format!("{:#}", try_to_play(more, machines, 1).unwrap_err());
        assert!(error.contains(named), "{more}: {error}");
    }
}

/// It stands still for two thirds of the time, up to a second at once. It has missed 110 MB.
#[test]
fn one_that_returns_on_a_machine_that_often_stands_still_catches_up_within_twenty_seconds() {
    let forecast = play(
        "rate = 48_000\nseconds = 35\ndrain_seconds = 2\n\
         fault = [{ at_s = 1, action = 'kill', validators = { group = 'weak' } },\
                  { at_s = 15, action = 'restart', validators = { group = 'weak' } }]\n\
         [[group]]\nname = 'weak'\ncount = 1\nstake_percent = 2\nregion = 'tokyo'\n\
         machine = { stolen_percent = 65, burst_ms = 200 }",
    );
    assert_eq!(forecast.caught_up, 1, "{forecast}");
}
