//! Finds the highest load that a machine or a chain carries, by trying one steady load after another.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use serde::Deserialize;
use tidewater_chain::MAX_BLOCK_LIMIT;
use tidewater_scenario::{Flags, Scenario, files};

use crate::{run, solo};

/// What the flags default to here.
const FIRST_RATE: f64 = 16_000.0;
const SECONDS: f64 = 10.0;
const ACCOUNTS: u64 = 1_000_000;
const CHAIN_VALIDATORS: u64 = 4;
/// So many that one of them neither leads nor collects votes.
const MACHINE_VALIDATORS: u64 = 200;

/// A lone validator's load comes on so many connections.
const LONE_CLIENTS: u64 = 8;
const DRAIN_SECONDS: f64 = 5.0;
const P99_MS: f64 = 1000.0;

/// Nothing less is tried, unless it was asked for.
const LEAST_RATE: f64 = 100.0;
/// Arrivals are random, so a load that fills blocks on average would queue without end.
const FULLEST: f64 = 0.9;
/// The search ends once the least load that failed is within so many times the most that passed.
const PRECISION: f64 = 1.15;

/// What to measure, besides the scenario.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What to measure
    subject: Subject,
    /// A load is carried only if 99 in 100 receipts come within this time [default: 1000, or 2.5 slots if that is more]
    #[arg(long, value_name = "MS")]
    p99_ms: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Subject {
    /// This machine as one validator: among 200 scripted peers, and then leading alone, both with the largest blocks
    Machine,
    /// A chain of 4 validators, or as the flags say, all on this machine
    Chain,
}

/// What a validator used while it carried a load, or why it did not.
type Trial = Result<String, String>;

#[derive(Debug, PartialEq)]
struct Ceiling {
    /// The highest load that was carried, and what that took.
    carried: Option<(f64, String)>,
    /// The lowest that was not, and why. Without one, the block limit ended the search.
    failed: Option<(f64, String)>,
}

/// Prints each trial and the ceiling, and says whether any load was carried. The data goes under `scratch`, and is removed.
pub fn run(flags: Flags, options: &Options, scratch: &Path) -> Result<bool> {
    let (scenario, p99_ms) = settle(flags, options)?;
    let interrupted = run::interruption()?;
    files::create_dir(scratch)?;
    let carry = |scenario| carry(scenario, p99_ms, scratch);
    if options.subject == Subject::Chain {
        return Ok(measure("the chain", &scenario, &interrupted, carry)?.is_some());
    }
    let following = measure("following", &scenario, &interrupted, |it| follow(it, scratch))?;
    let alone = Scenario { validators: 1, clients: Some(LONE_CLIENTS), groups: Vec::new(), ..scenario };
    let leading = measure("leading", &alone, &interrupted, carry)?;
    let both = following.zip(leading).map(|(following, leading)| following.min(leading));
    both.inspect(|rate| {
        println!("this machine carried {rate:.0} a second in both parts; use it for up to {:.0}", rate / 2.0)
    });
    Ok(both.is_some())
}

/// The first trial, and the most that its p99 may be.
fn settle(mut flags: Flags, options: &Options) -> Result<(Scenario, f64)> {
    let is_machine = options.subject == Subject::Machine;
    // The default times are for the usual slot, and grow with a longer one.
    let usual_ms = Scenario::default().slot_ms;
    let stretch = |slot_ms: u32| f64::from(slot_ms.max(usual_ms)) / f64::from(usual_ms);
    if flags.scenario.is_none() {
        flags.validators.get_or_insert(if is_machine { MACHINE_VALIDATORS } else { CHAIN_VALIDATORS });
        flags.accounts.get_or_insert(ACCOUNTS);
        flags.rate.get_or_insert(FIRST_RATE);
        flags.seconds.get_or_insert(SECONDS * flags.slot_ms.map_or(1.0, stretch));
        flags.block_transfers = flags.block_transfers.or(is_machine.then_some(MAX_BLOCK_LIMIT as u32));
    }
    let scenario = flags.scenario()?;
    ensure!(scenario.load.is_empty(), "capacity chooses the load itself; give a scenario without `load`");
    ensure!(scenario.rate >= 1.0, "the search begins at --rate, which must be 1 or more");
    let (slot_ms, stretch) = (f64::from(scenario.slot_ms), stretch(scenario.slot_ms));
    let p99_ms = options.p99_ms.map_or(P99_MS * stretch, f64::from);
    ensure!(
        p99_ms > slot_ms,
        "a transfer waits up to a slot for its block, so --p99-ms must be over {slot_ms}"
    );
    ensure!(
        scenario.seconds * 1e3 >= 2.0 * slot_ms,
        "--seconds must be at least two slots, or no backlog can show"
    );
    Ok((Scenario { drain_seconds: DRAIN_SECONDS * stretch, expect: Default::default(), ..scenario }, p99_ms))
}

fn measure(
    name: &str,
    scenario: &Scenario,
    interrupted: &AtomicBool,
    attempt: impl Fn(Scenario) -> Result<Trial>,
) -> Result<Option<f64>> {
    let most = FULLEST * f64::from(scenario.block_transfers) * 1e3 / f64::from(scenario.slot_ms);
    let ceiling = search(scenario.rate, most.floor(), |rate| {
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        let trial = attempt(Scenario { rate, ..scenario.clone() })?;
        match &trial {
            Ok(cost) => println!("  {rate:7.0} a second: carried, {cost}"),
            Err(why) => println!("  {rate:7.0} a second: not carried, {why}"),
        }
        Ok(trial)
    })?;
    let above = match &ceiling.failed {
        Some((rate, why)) => format!("at {rate:.0} {why}"),
        None => "more needs a larger --block-transfers or a shorter --slot-ms".into(),
    };
    match &ceiling.carried {
        Some((rate, cost)) => println!("{name}: {rate:.0} a second, {cost}; {above}"),
        None => println!("{name}: no load was carried; {above}"),
    }
    Ok(ceiling.carried.map(|(rate, _)| rate))
}

/// Doubles or halves the load from `first` on, and then closes in. It tries none above `most`.
fn search(first: f64, most: f64, mut attempt: impl FnMut(f64) -> Result<Trial>) -> Result<Ceiling> {
    let (mut ceiling, mut rate) = (Ceiling { carried: None, failed: None }, first.min(most));
    loop {
        match attempt(rate)? {
            Ok(cost) => ceiling.carried = Some((rate, cost)),
            Err(why) => ceiling.failed = Some((rate, why)),
        }
        let next = match (&ceiling.carried, &ceiling.failed) {
            (Some((low, _)), Some((high, _))) if *high > low * PRECISION => (low * high).sqrt().round(),
            (Some(_), None) => (2.0 * rate).min(most),
            (None, Some(_)) if rate / 2.0 >= LEAST_RATE => (rate / 2.0).round(),
            _ => rate,
        };
        if [&ceiling.carried, &ceiling.failed].into_iter().flatten().any(|(tried, _)| *tried == next) {
            return Ok(ceiling);
        }
        rate = next;
    }
}

fn follow(scenario: Scenario, scratch: &Path) -> Result<Trial> {
    let reading = solo::measure(scenario, scratch)?;
    Ok(match reading.has_kept_up() {
        true => {
            Ok(format!("on {:.2} cores and {:.0} datagrams a second in", reading.cores(), reading.received))
        }
        false => Err(format!("it voted for {} of {} blocks", reading.votes, reading.blocks)),
    })
}

/// The part of a `report.json` that decides.
#[derive(Deserialize)]
struct Outcome {
    void: bool,
    violations: Vec<String>,
    unanswered: u64,
    p99_ms: Option<f64>,
    cores_per_validator: Option<f64>,
    rss_mb_max: Option<f64>,
}

impl Outcome {
    fn judge(&self, most_ms: f64) -> Trial {
        if let Some(violation) = self.violations.first() {
            return Err(format!("a promise was broken: {violation}"));
        }
        match self.p99_ms {
            _ if self.unanswered > 0 => Err(format!("{} transfers had no answer", self.unanswered)),
            None => Err("no transfer was timed".into()),
            Some(p99_ms) if p99_ms > most_ms && self.void => Err(format!(
                "the p99 was {p99_ms:.0} ms, but the load generator ran late on this machine too"
            )),
            Some(p99_ms) if p99_ms > most_ms => Err(format!("the p99 was {p99_ms:.0} ms")),
            // A late generator counts against the chain, so it cannot make a load pass.
            Some(p99_ms) => Ok(format!(
                "with a p99 of {p99_ms:.0} ms, on {:.2} cores and {:.0} MB a validator",
                self.cores_per_validator.unwrap_or(f64::NAN),
                self.rss_mb_max.unwrap_or(f64::NAN),
            )),
        }
    }
}

fn carry(scenario: Scenario, p99_ms: f64, scratch: &Path) -> Result<Trial> {
    let dir = tempfile::Builder::new().prefix("capacity-").tempdir_in(scratch)?;
    run::run(scenario, dir.path(), dir.path())?;
    Ok(files::read_json::<Outcome>(&dir.path().join("report.json"))?.judge(p99_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The loads that are tried on something that carries `truth`, and the two that the search ends with.
    fn find(truth: f64, first: f64, most: f64) -> (Vec<f64>, [Option<f64>; 2]) {
        let mut tried = Vec::new();
        let attempt = |rate| {
            tried.push(rate);
            Ok(if rate <= truth { Ok(String::new()) } else { Err(String::new()) })
        };
        let Ceiling { carried, failed } = search(first, most, attempt).unwrap();
        (tried, [carried, failed].map(|it| it.map(|(rate, _)| rate)))
    }

    #[test]
    fn the_search_brackets_any_ceiling_in_a_few_trials() {
        for truth in [130.0, 9_000.0, 16_000.0, 70_000.0, 224_000.0] {
            let (tried, [Some(carried), Some(failed)]) = find(truth, 16_000.0, 225_000.0) else { panic!() };
            assert!(
                carried <= truth && truth < failed && failed <= carried * PRECISION,
                "{truth}: {tried:?}"
            );
            assert!(tried.len() <= 11, "{tried:?}");
        }
    }

    #[test]
    fn the_search_ends_at_the_block_limit_at_the_least_rate_and_between_neighbours() {
        assert_eq!(
            find(1e9, 16_000.0, 54_000.0),
            (vec![16_000.0, 32_000.0, 54_000.0], [Some(54_000.0), None])
        );
        assert_eq!(find(1e9, 1e6, 54_000.0).0, [54_000.0]);
        assert_eq!(find(0.0, 400.0, 54_000.0), (vec![400.0, 200.0, 100.0], [None, Some(100.0)]));
        assert_eq!(find(1.0, 1.0, 54_000.0).1, [Some(1.0), Some(2.0)]);
    }

    #[test]
    fn the_times_follow_a_long_slot_and_those_that_can_show_nothing_are_refused() {
        let times = |slot_ms, seconds, p99_ms| {
            let flags = Flags { slot_ms: Some(slot_ms), seconds, ..Flags::default() };
            let (scenario, p99_ms) = settle(flags, &Options { subject: Subject::Chain, p99_ms }).ok()?;
            Some([scenario.seconds, scenario.drain_seconds, p99_ms])
        };
        assert_eq!([200, 400].map(|slot_ms| times(slot_ms, None, None)), [Some([10.0, 5.0, 1000.0]); 2]);
        assert_eq!(times(2000, None, None), Some([50.0, 25.0, 5000.0]));
        assert_eq!([times(1000, None, Some(1000)), times(400, Some(0.001), None)], [None; 2]);
    }

    #[test]
    fn a_load_is_carried_only_if_all_is_answered_in_time_and_no_promise_is_broken() {
        let good = || Outcome {
            void: false,
            violations: Vec::new(),
            unanswered: 0,
            p99_ms: Some(1000.0),
            cores_per_validator: None,
            rss_mb_max: None,
        };
        let outcomes = [
            good(),
            Outcome { void: true, ..good() },
            Outcome { p99_ms: Some(1001.0), ..good() },
            Outcome { p99_ms: None, ..good() },
            Outcome { unanswered: 1, ..good() },
            Outcome { violations: vec!["one_chain".into()], ..good() },
        ];
        assert_eq!(outcomes.map(|it| it.judge(1000.0).is_ok()), [true, true, false, false, false, false]);
    }
}
