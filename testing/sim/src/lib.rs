//! The real validator under simulated time, network and disks. `docs/testing.md` says what it does and checks.
//!
//! From a seed, `draw` makes a `plan`. The `world` plays it, the `driver` stands in for the node, and the `oracle`
//! watches. Nothing else goes in, so a seed replays exactly.

mod agenda;
mod anchor;
mod archive;
mod archiver;
#[cfg(test)]
mod attacks;
mod clients;
mod cluster;
mod crypto;
mod digest;
mod disk;
mod draw;
mod driver;
mod false_witnesses;
mod faults;
mod follower;
mod following;
pub mod forecast;
mod haunting;
mod history;
mod host;
mod intents;
mod meter;
mod money;
mod network;
mod operators;
mod oracle;
mod paths;
mod plan;
mod saved;
mod shelf;
mod source;
mod succession;
#[cfg(test)]
mod tests;
mod trace;
mod wall_clocks;
mod withholding;
mod workers;
mod world;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use cluster::Cluster;
use oracle::{Stop, Verdict};
use paths::Paths;
use plan::Plan;
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use tidewater_chain::Window;
use tidewater_scenario::clock::{MS, Micros, SECOND};
use world::World;

/// A machine. There is one for each validator, and one more for each twin.
type HostId = usize;

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is something to choose")
}

/// Which seeds to run.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// The seeds from FROM up to but not including TO. Some ranges from 800000 on have faults of one kind, which
    /// docs/testing.md lists
    #[arg(long, value_name = "FROM..TO", value_parser = parse_seeds)]
    pub seeds: Range<u64>,
    /// How many run at once [default: one on each core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    // This and `digest` are off by default, for they replace the usual summary, and have no gain to measure. Trace a seed that
    // has failed. Compare digests to show that a change altered no behaviour. See journal/simulator.md for the simulator.
    /// Print each seed's plan and all that happens in it
    #[arg(long)]
    pub trace: bool,
    /// Print only a digest of all that the validators did, to compare with another commit's
    #[arg(long, conflicts_with = "trace")]
    pub digest: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let seeds = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    seeds.filter(|seeds| !seeds.is_empty()).ok_or("give FROM..TO with FROM below TO, such as 0..1000")
}

/// What came of some seeds.
#[derive(Debug, Default, PartialEq, Eq)]
struct Summary {
    paths: Paths,
    simulated: Micros,
    /// The most steps that an honest validator took in one event.
    most_steps: u64,
    /// For each check, how many seeds failed it.
    failures: BTreeMap<&'static str, u64>,
    /// How many seeds missed a time because syncs outlast a slot, which `docs/testing.md` lets pass.
    misses: u64,
}

impl Summary {
    fn add(&mut self, other: &Self) {
        self.paths.add(&other.paths);
        self.simulated += other.simulated;
        self.most_steps = self.most_steps.max(other.most_steps);
        self.misses += other.misses;
        other.failures.iter().for_each(|(check, seeds)| *self.failures.entry(check).or_default() += seeds);
    }
}

thread_local! {
    /// For a panic to name.
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

fn replay_command(seed: u64) -> String {
    format!("replay with: tidewater-lab sim --seeds {seed}..{} --trace", seed + 1)
}

fn play(plan: &Plan, tracing: bool) -> (Verdict, Summary) {
    let cluster = Cluster::new(plan);
    let mut world = World::new(plan, &cluster, tracing);
    let leaders: Vec<_> = (0..32).map(|window| cluster.chain.leader(Window(window).first())).collect();
    world.trace(format_args!("{plan:?}\nleaders by window: {leaders:?}"));
    let verdict = world.run_until(Micros::MAX);
    let World { oracle, now, most_steps, .. } = world;
    (verdict, Summary { paths: oracle.paths, simulated: now, most_steps, ..Summary::default() })
}

fn play_seed(seed: u64, tracing: bool) -> Summary {
    RUNNING.set(Some(seed));
    let plan = Plan::draw(seed);
    let (mut verdict, mut summary) = play(&plan, tracing);
    if let Err(Stop::Violation(check @ ("two seconds" | "honest leaders"), detail)) = &verdict
        && plan.has_syncs_that_outlast_a_slot()
    {
        println!("seed {seed} misses \"{check}\" with syncs of {} ms: {detail}", plan.sync_time / MS);
        // It must still pass every other check, and miss these by no more than the disks explain.
        (verdict, summary) = play(&Plan { allows_for_disks: true, ..plan }, tracing);
        summary.misses = u64::from(!matches!(verdict, Err(Stop::Violation(..))));
    }
    match verdict {
        Ok(()) => {}
        Err(Stop::SplitForGood) => summary.paths.reach("ended early: split before the healing, and stalled"),
        Err(Stop::Violation(check, detail)) => {
            let at_ms = summary.simulated / MS;
            println!("seed {seed} fails \"{check}\" at {at_ms} ms: {detail}\n  {}", replay_command(seed));
            summary.failures.insert(check, 1);
        }
    }
    summary
}

fn play_seeds(seeds: Range<u64>, threads: usize, tracing: bool) -> Summary {
    let (next, total) = (AtomicU64::new(seeds.start), parking_lot::Mutex::new(Summary::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let summary = play_seed(seed, tracing);
            total.lock().add(&summary);
            let done = seed - seeds.start;
            if done > 0 && done.is_multiple_of(10_000) {
                eprintln!("{done} of {} seeds", seeds.end - seeds.start);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    total.into_inner()
}

fn digest_of(seed: u64) -> u64 {
    let plan = Plan::draw(seed);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    world.digest = Some(seed);
    // A run that fails a check has a digest like any other.
    let _ = world.run_until(Micros::MAX);
    world.digest.unwrap_or_default()
}

/// Runs the seeds and prints what they reached. Says whether all were safe, and live once healed.
pub fn run(options: &Options) -> bool {
    if options.digest {
        let digests = options.seeds.clone().into_par_iter().map(digest_of);
        println!("{:016x}", digests.reduce(|| 0, u64::wrapping_add));
        return true;
    }
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        RUNNING.get().inspect(|&seed| println!("seed {seed} panics\n  {}", replay_command(seed)));
    }));
    let threads =
        options.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let started = Instant::now();
    let summary = play_seeds(options.seeds.clone(), if options.trace { 1 } else { threads }, options.trace);
    println!("{}", summary.paths);
    assert_eq!(
        summary.most_steps > 0,
        meter::IS_BUILT_IN,
        "the compiler has not done what .cargo/count-steps asks"
    );
    match summary.most_steps {
        0 => println!("events took no time: only tools/metered-lab counts their steps"),
        steps => println!("the slowest event took {steps} steps, or {} ms", meter::duration(steps) / MS),
    }
    if summary.misses > 0 {
        println!(
            "MISSED: {} seeds were late, or skipped a leader, with syncs that outlast a slot",
            summary.misses
        );
    }
    summary.failures.iter().for_each(|(check, seeds)| println!("{seeds} seeds fail \"{check}\""));
    println!(
        "{} seeds, {} failed: {} simulated seconds in {:.1?}",
        options.seeds.end - options.seeds.start,
        summary.failures.values().sum::<u64>(),
        summary.simulated / SECOND,
        started.elapsed(),
    );
    summary.failures.is_empty()
}
