//! The `tidewater-lab` program.

mod suite;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tidewater_report::Report;
use tidewater_runner::{capacity, cluster, fleet, run, solo};
use tidewater_scenario::Flags;
use tidewater_sim::forecast;

/// Most of what a validator allocates is freed by another thread, which the C library does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLES: &str = "\
Examples:
  tidewater-lab run --profile profiles/five-continents.toml --rate 5000 --crash-percent 20 --out out/crash
  tidewater-lab run --scenario scenarios/disks.toml --out out/disks
  tidewater-lab fleet --hosts hosts.txt --host fra-1 --work /var/lib/lab --out out scenarios/fleet-steady.toml
  tidewater-lab capacity machine --scratch /var/lib/lab
  tidewater-lab suite --out out/all
  tidewater-lab check out/disks
  tidewater-lab sim --seeds 0..1000

Exit status: 0 all held; 1 a promise or an expectation was broken, or a host left no record;\n\
2 the run could not be made.";

/// Measures Tidewater and tries to break it.
#[derive(Parser)]
#[command(version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs real validators on this machine under load and faults, checks every promise, and reports
    Run {
        #[command(flatten)]
        flags: Flags,
        /// Where the record and the report go. An earlier run's are replaced
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Where validators keep their data while they run [default: the same folder]
        #[arg(long, value_name = "DIR")]
        scratch: Option<PathBuf>,
    },
    /// Runs the real validator code under simulated time, network and disks
    Sim(tidewater_sim::Options),
    /// Plays a scenario in simulated time, with limited links and measured processor costs: for large committees
    Forecast {
        #[command(flatten)]
        flags: Flags,
        #[command(flatten)]
        options: forecast::Options,
        /// Where to leave report.json, report.html and summary.txt
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Measures the processor time of one real validator, whose many peers are played from a script
    Solo {
        #[command(flatten)]
        flags: Flags,
        #[command(flatten)]
        options: solo::Options,
        /// Where it keeps its data while it runs
        #[arg(long, value_name = "DIR")]
        scratch: PathBuf,
    },
    /// Finds the most transfers a second that this machine carries as a validator, or a chain does on it
    ///
    /// It tries one steady load after another, from --rate on, each for --seconds. Without a scenario those default to 16000
    /// and 10 (or 25 longer slots) here, and --accounts to a million. It exits with 1 if no load was carried.
    Capacity {
        #[command(flatten)]
        options: capacity::Options,
        #[command(flatten)]
        flags: Flags,
        /// Where validators keep their data while they run: choose the disk that yours will use
        #[arg(long, value_name = "DIR")]
        scratch: PathBuf,
    },
    /// Plays all scenarios, each as a run or a forecast, and prints a table of figures and limits
    Suite(suite::Options),
    /// Decides every promise from a saved record
    Check {
        /// The record's folder
        dir: PathBuf,
    },
    /// Runs scenarios on several hosts. Start it on each; the first that offers load gets the reports
    Fleet(fleet::Options),
    /// One validator of a plan, with the lab's hooks
    #[command(hide = true)]
    Validator { plan: PathBuf, id: u16, inside: PathBuf, starts: usize },
}

/// Whether all went well.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Run { flags, out, scratch } => {
            return run::run(flags.scenario()?, &out, scratch.as_ref().unwrap_or(&out)).map(announce);
        }
        Command::Sim(options) => return Ok(tidewater_sim::run(&options)),
        Command::Forecast { flags, options, out } => {
            let forecast = forecast::run(flags.scenario()?, &options)?;
            println!("{forecast}");
            out.map(|dir| forecast.write(&dir)).transpose()?;
            return Ok(forecast.passed());
        }
        Command::Solo { flags, options, scratch } => solo::run(flags.scenario()?, &options, &scratch)?,
        Command::Capacity { options, flags, scratch } => return capacity::run(flags, &options, &scratch),
        Command::Suite(options) => return suite::run(&options),
        Command::Check { dir } => return check(&dir),
        Command::Fleet(options) => return fleet::take_part(&options),
        Command::Validator { plan, id, inside, starts } => {
            cluster::run_validator(&plan, id, &inside, starts)?
        }
    }
    Ok(true)
}

fn check(dir: &Path) -> Result<bool> {
    let report = tidewater_checker::check(dir)?;
    for promise in &report.promises {
        println!("{:24} {:14} {}", promise.name, promise.verdict, promise.detail);
    }
    report.violations.iter().for_each(|violation| println!("violation: {violation}"));
    Ok(report.violations.is_empty())
}

fn announce(report: Report) -> bool {
    println!("{report}");
    report.passed()
}

fn main() -> ExitCode {
    match execute(Cli::parse().command) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
