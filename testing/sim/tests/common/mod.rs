//! What the forecasts that pass share with those that are known issues.

use std::env;
use std::fmt::Debug;
use std::path::{Path, PathBuf};

use tidewater_chain::PROTOCOL;
use tidewater_scenario::{Flags, Machines, Scenario};
use tidewater_sim::forecast::Forecast;

/// Protocol 1, for the tests were aimed at the leaders that its seeds have. `./test` plays them again with
/// `FORECAST_PROTOCOL=newest`.
fn protocol() -> u16 {
    match env::var("FORECAST_PROTOCOL").as_deref() {
        Err(_) => 1,
        Ok("newest") => PROTOCOL,
        Ok(number) => number.parse().expect("FORECAST_PROTOCOL is a number or `newest`"),
    }
}

/// Every seed's figure must be within its limit. Under the protocols that are named, that is an expected failure: each
/// protocol has other leaders, and `docs/known-issues.md` has the miss.
#[track_caller]
pub(crate) fn assert_missed_only_under<T: Debug>(
    known: &[u16],
    figures: &[T],
    is_within: impl Fn(&T) -> bool,
) {
    println!("{figures:?}");
    match known.contains(&protocol()) {
        true => assert!(!figures.iter().all(is_within), "the known miss is gone"),
        false => assert!(figures.iter().all(is_within), "a seed missed its limit"),
    }
}

pub(crate) fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

/// The scenario of that name, under [`protocol`].
pub(crate) fn read(name: &str, validators: Option<u64>) -> Scenario {
    let flags =
        Flags { scenario: Some(path(name)), validators, protocol: Some(protocol()), ..Flags::default() };
    flags.scenario().unwrap()
}

/// Plays seeds 1 to 24, for who leads when follows from the seed. It plays several at once if there are cores for it.
/// All are played before any is judged, so an expected failure in one hides nothing in the next.
pub(crate) fn on_each_seed(play: impl Fn(u64) -> Forecast + Sync) -> std::vec::IntoIter<Forecast> {
    on_seeds(1..=24, play)
}

pub(crate) fn on_seeds(
    seeds: impl IntoIterator<Item = u64>,
    play: impl Fn(u64) -> Forecast + Sync,
) -> std::vec::IntoIter<Forecast> {
    let (play, at_once) = (&play, std::thread::available_parallelism().unwrap().get().div_ceil(6));
    let play_all = |seeds: &[u64]| {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(seeds.iter().map(|&seed| scope.spawn(move || play(seed))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        })
    };
    Vec::from_iter(Vec::from_iter(seeds).chunks(at_once).flat_map(play_all)).into_iter()
}

/// A third of `pester`, on machines that carry no more than the pace. One of its promises is kept, and another is not.
pub(crate) fn pestered_at_the_limit() -> Scenario {
    let forecast = Some(Machines { machine_datagrams_per_s: Some(1_333), ..Machines::default() });
    let mut scenario = Scenario { rate: 100.0, seconds: 30.0, forecast, ..read("pester.toml", Some(40)) };
    scenario.tuning.insert("send_datagrams_per_s".into(), 1_333.into());
    scenario
}
