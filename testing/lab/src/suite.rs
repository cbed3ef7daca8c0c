//! Every scenario of a folder, each played as it is meant, and one table of what passed.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tidewater_runner::run;
use tidewater_scenario::expect::Judged;
use tidewater_scenario::files;
use tidewater_scenario::{Flags, Scenario};
use tidewater_sim::forecast;

/// What is kept of a run or a forecast. The record is far larger.
const KEPT_FILES: [&str; 3] = ["report.json", "report.html", "summary.txt"];

/// Which scenarios to play.
#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Only those whose names begin with one of these [default: all]
    pub names: Vec<String>,
    /// The folder of scenarios
    #[arg(long, value_name = "DIR", default_value = "scenarios")]
    pub dir: PathBuf,
    /// Only those that are meant for this
    #[arg(long, value_name = "WAY")]
    pub only: Option<Way>,
    /// Plays them under this version of the chain's rules [default: each scenario's own]
    #[arg(long, value_name = "VERSION")]
    pub protocol: Option<u16>,
    /// Leaves out runs that need more cores than this [default: this machine's]
    #[arg(long, value_name = "N")]
    pub cores: Option<f64>,
    /// Leaves out what needs more memory than this [default: what is free]
    #[arg(long, value_name = "GB")]
    pub memory_gb: Option<f64>,
    /// Keeps table.md here, and each scenario's report in a folder of its name
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Plays nothing, and says what it would
    #[arg(long)]
    pub list: bool,
}

/// How a scenario is meant to be played.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(crate) enum Way {
    /// Real processes on this machine.
    Run,
    /// Simulated time.
    Forecast,
}

struct Entry {
    name: String,
    way: Way,
    scenario: Scenario,
}

/// The part of a `report.json` that decides.
#[derive(Deserialize)]
struct Outcome {
    #[serde(default)]
    void: bool,
    #[serde(default)]
    absent: Vec<String>,
    violations: Vec<String>,
    expectations: Vec<Judged>,
}

impl Entry {
    fn read(path: PathBuf, protocol: Option<u16>) -> Result<Self> {
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let scenario = Flags { scenario: Some(path), protocol, ..Flags::default() }.scenario()?;
        Ok(Self { name, way: if scenario.forecast.is_some() { Way::Forecast } else { Way::Run }, scenario })
    }

    /// Why a machine with so many cores and so much memory cannot play it. The needs are rough, from earlier runs.
    fn obstacle(&self, cores: f64, memory_gb: f64) -> Option<String> {
        let (validators, rate) = (self.scenario.validators as f64, self.scenario.peak_rate());
        let (needed_cores, needed_gb) = match self.way {
            // No validator checks more than blocks can hold, and the clients sign all that is offered.
            Way::Run => (
                validators * (0.09 + rate.min(60_000.0) / 75_000.0) + rate / 30_000.0,
                validators * (0.1 + rate / 150_000.0 + self.scenario.accounts as f64 * 1e-7),
            ),
            Way::Forecast => (0.0, validators / 30.0),
        };
        if self.name.starts_with("fleet-") {
            Some("needs a fleet".into())
        } else if needed_cores > cores {
            Some(format!("needs about {needed_cores:.0} cores"))
        } else {
            (needed_gb > memory_gb).then(|| format!("needs about {needed_gb:.0} GB"))
        }
    }

    fn play(&self, out: Option<&Path>) -> Result<Outcome> {
        let scratch = tempfile::Builder::new().prefix("suite-").tempdir_in(out.unwrap_or(Path::new(".")))?;
        let (dir, kept) = (scratch.path(), out.map(|out| out.join(&self.name)));
        // Or a scenario that cannot be played would leave an earlier report standing.
        kept.iter()
            .try_for_each(|kept| KEPT_FILES.iter().try_for_each(|it| files::remove(&kept.join(it))))?;
        match self.way {
            Way::Run => {
                let report = run::run(self.scenario.clone(), dir, dir)?;
                files::write(&dir.join("summary.txt"), format!("{report}\n"))?;
            }
            Way::Forecast => {
                forecast::run(self.scenario.clone(), &forecast::Options::default())?.write(dir)?
            }
        }
        let outcome = files::read_json(&dir.join("report.json"))?;
        if let Some(kept) = kept {
            files::create_dir(&kept)?;
            let mut made = KEPT_FILES.iter().filter(|name| dir.join(name).exists());
            made.try_for_each(|name| std::fs::rename(dir.join(name), kept.join(name)))?;
        }
        Ok(outcome)
    }
}

impl Outcome {
    /// For each check: its name, its figure, its limit, and whether it was met.
    fn checks(&self) -> Vec<([String; 3], bool)> {
        let broken = [&self.absent[..], &self.violations].concat();
        let figure = broken.first().map_or("0".into(), |first| format!("{}: {first}", broken.len()));
        let mut checks = vec![(["violations".into(), figure, "at most 0".into()], broken.is_empty())];
        checks.extend(
            self.void.then(|| (["void", "the load generator ran late", ""].map(String::from), false)),
        );
        let expected = |it: &Judged| ([it.key.clone(), it.figure_text(), it.bounds.to_string()], it.is_met());
        checks.extend(self.expectations.iter().map(expected));
        checks
    }
}

/// A Markdown table that is printed as it grows.
#[derive(Default)]
struct Table(String);

impl Table {
    fn row(&mut self, [name, way, verdict, check, figure, limit]: [&str; 6]) {
        let row = format!("| {name:32} | {way:8} | {verdict:8} | {check:38} | {figure:>9} | {limit:15} |");
        println!("{row}");
        let _ = writeln!(self.0, "{row}");
    }
}

/// Plays the scenarios one after another, and says whether all that were played passed.
pub(crate) fn run(options: &Options) -> Result<bool> {
    let (entries, out) = (choose(options)?, options.out.as_deref());
    let cores = options.cores.unwrap_or(std::thread::available_parallelism()?.get() as f64);
    let memory_gb = options.memory_gb.map_or_else(free_memory_gb, Ok)?;
    out.map(files::create_dir).transpose()?;
    // A run cleans up after a signal. A forecast has nothing to clean up, and does not look for one.
    let (interrupted, is_forecasting) = (run::interruption()?, Arc::<AtomicBool>::default());
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register_conditional_default(signal, is_forecasting.clone())?;
    }

    let (mut table, mut passed, mut missed, mut left_out) = (Table::default(), 0, Vec::new(), Vec::new());
    table.row(["scenario", "way", "verdict", "check", "figure", "limit"]);
    table.row(["---"; 6]);
    for entry in &entries {
        let (name, way) = (entry.name.as_str(), &format!("{:?}", entry.way).to_lowercase());
        let obstacle = entry.obstacle(cores, memory_gb);
        if obstacle.is_some() || options.list {
            table.row([name, way, "left out", obstacle.as_deref().unwrap_or("only listed"), "", ""]);
            left_out.push(name);
            continue;
        }
        is_forecasting.store(entry.way == Way::Forecast, Ordering::Relaxed);
        let checks = match entry.play(out) {
            Ok(outcome) => outcome.checks(),
            Err(error) => {
                vec![(["error".into(), format!("{error:#}").replace('\n', " "), String::new()], false)]
            }
        };
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        for ([check, figure, limit], is_met) in &checks {
            table.row([name, way, if *is_met { "pass" } else { "MISS" }, check, figure, limit]);
        }
        match checks.iter().all(|(_, is_met)| *is_met) {
            true => passed += 1,
            false => missed.push(name),
        }
    }
    let named = |names: &[&str]| format!("{} [{}]", names.len(), names.join(", "));
    let sum = format!("\nPassed {passed}. Missed {}. Left out {}.\n", named(&missed), named(&left_out));
    print!("{sum}");
    out.map(|out| files::write(&out.join("table.md"), table.0 + &sum)).transpose()?;
    Ok(missed.is_empty())
}

/// The runs come first, while this process is still small.
fn choose(options: &Options) -> Result<Vec<Entry>> {
    let entries = files::list(&options.dir, ".toml")?.into_iter().map(|it| Entry::read(it, options.protocol));
    let mut entries = entries.collect::<Result<Vec<_>>>()?;
    for name in &options.names {
        ensure!(entries.iter().any(|entry| entry.name.starts_with(name)), "no scenario begins with {name:?}");
    }
    entries.retain(|entry| {
        (options.names.is_empty() || options.names.iter().any(|name| entry.name.starts_with(name)))
            && options.only.is_none_or(|way| way == entry.way)
    });
    ensure!(!entries.is_empty(), "there is no such scenario in {}", options.dir.display());
    entries.sort_by(|a, b| (a.way, &a.name).cmp(&(b.way, &b.name)));
    Ok(entries)
}

fn free_memory_gb() -> Result<f64> {
    let text = files::read_text(Path::new("/proc/meminfo"))?;
    let line = text.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"));
    Ok(line.context("cannot tell how much memory is free; give --memory-gb")?.trim().parse::<f64>()? / 1e6)
}
