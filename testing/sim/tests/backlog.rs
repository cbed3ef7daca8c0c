//! Forecasts of a backlog, with clients that race and retry.

use std::path::Path;

use tidewater_scenario::Flags;
use tidewater_sim::forecast::{self, Forecast, Options};

fn after_a_stall(seed: u64) -> Forecast {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/forecast-backlog.toml");
    let flags = Flags { scenario: Some(path), seed: Some(seed), ..Flags::default() };
    forecast::run(flags.scenario().unwrap(), &Options::default()).unwrap()
}

#[test]
fn the_backlog_of_a_stall_turns_no_client_away() {
    for forecast in (1..=3).map(after_a_stall) {
        assert!(forecast.unanswered == 0 && forecast.to_string().contains("`busy` 0 times"), "{forecast}");
    }
}

/// A known issue: leaders serve forwarders in turn, however long each has waited.
#[test]
#[should_panic(expected = "served out of order")]
fn nobody_waits_much_longer_than_the_backlog_is_deep() {
    let over_orderly = |it: Forecast| it.p99_ms as f64 / it.figures["p99_in_order_ms"].as_f64().unwrap();
    let ratios = Vec::from_iter((1..=3).map(after_a_stall).map(over_orderly));
    assert!(ratios.iter().all(|&it| it <= 1.15), "served out of order: {ratios:.2?}");
}
