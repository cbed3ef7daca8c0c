//! Runs on several hosts, with one command on each.
//!
//! Every host works out the same plans from its own files. One, the *keeper*, calls the steps of each run, and the
//! others ask it twice a second which step it is. So nothing crosses the network but who is ready, the start time, and
//! the records.

mod desk;
mod keeper;
mod line;
mod member;
mod talk;

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sha2::{Digest, Sha256};
use tidewater_lock::Locked;
use tidewater_scenario::Flags;
use tidewater_scenario::clock::{Micros, from_seconds};
use tidewater_scenario::files;
use tidewater_scenario::flood::Flood;
use tidewater_scenario::plan::{Host, Plan};

use self::keeper::Keeper;
use self::member::Member;
use crate::{cluster, run};

/// The arguments of `fleet`.
#[derive(clap::Args)]
pub struct Options {
    /// Lines of `ADDRESS REGION [validators [GROUP]|load|both]`
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This host, as the list spells it
    #[arg(long, value_name = "ADDRESS")]
    host: String,
    /// Where this host keeps its plans and records
    #[arg(long, value_name = "DIR")]
    work: PathBuf,
    /// Where validators keep their data while they run [default: the same folder]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Where the keeper puts each run's schedule and report. The other hosts write nothing here
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The keeper's port. Validator k uses this plus 1 plus k, for UDP and for HTTP
    #[arg(long, value_name = "PORT", default_value_t = 9999)]
    port: u16,
    /// How long a host may be silent. It may take four times as long over a step
    #[arg(long, value_name = "S", default_value_t = 30.0)]
    patience: f64,
    /// The runs go on without hosts that fail, if they offer no load and hold at most this much of the stake together
    #[arg(long, value_name = "P", default_value_t = 5.0)]
    sick_percent: f64,
    /// How long before the first fault from outside its time is announced
    #[arg(long, value_name = "S", default_value_t = 45.0)]
    notice: f64,
    /// The scenarios, which are run in this order
    #[arg(value_name = "SCENARIO", required = true)]
    scenarios: Vec<PathBuf>,
}

/// What this host knows before it has spoken to any other.
struct Fleet {
    runs: Vec<Run>,
    hosts: Vec<Host>,
    /// Places in `hosts`.
    me: usize,
    keeper: usize,
    port: u16,
    /// Stands for all the plans.
    fingerprint: [u8; 32],
    patience_us: Micros,
    notice_us: Micros,
    sick_percent: f64,
}

/// One scenario, and its folders on this host.
struct Run {
    name: String,
    plan: Arc<Plan>,
    record: PathBuf,
    /// Where the keeper holds the other hosts' records until each is whole.
    incoming: PathBuf,
    data: PathBuf,
    out: PathBuf,
}

/// Does this host's part in every run. On the keeper, says whether all of them passed.
pub fn take_part(options: &Options) -> Result<bool> {
    let (interrupted, fleet) = (run::interruption()?, Arc::new(Fleet::new(options)?));
    files::create_dir(&options.work)?;
    let lock = Locked::try_new(File::create(options.work.join("lock"))?);
    ensure!(lock.is_ok(), "another `fleet` is still at work in {}", options.work.display());
    // The keeper has several connections from every host.
    let open_files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files })?;
    if fleet.me != fleet.keeper {
        return Member::join(&fleet, &interrupted)?.serve().map(|()| true);
    }

    let keeper = Keeper::open(fleet.clone())?;
    let conducting = thread::spawn(move || keeper.conduct());
    let served = Member::join(&fleet, &interrupted).and_then(Member::serve);
    let (finished, failure) = conducting.join().map_err(|_| anyhow!("the keeper panicked"))?;
    // A first interruption ends the runs, and it takes a second to forgo the reports of those that had finished.
    interrupted.store(false, Ordering::Relaxed);
    let mut passed = true;
    for run in &fleet.runs[..finished] {
        passed &= keeper::report(&fleet, run, &interrupted).unwrap_or_else(|error| {
            eprintln!("{}: there is no report: {error:#}", run.name);
            false
        });
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
    }
    match failure {
        Some(why) => bail!(why),
        None => served.map(|()| passed),
    }
}

impl Fleet {
    fn new(options: &Options) -> Result<Self> {
        cluster::shipped_program()?;
        let list = files::read_text(&options.hosts)?;
        let runs = (1..).zip(&options.scenarios).map(|(number, path)| {
            let name = format!("{number}-{}", path.file_stem().unwrap_or_default().display());
            Run::new(options, &list, name, path.clone())
                .with_context(|| format!("cannot plan {}", path.display()))
        });
        let runs = runs.collect::<Result<Vec<_>>>()?;
        let plans: Vec<_> = runs.iter().map(|run| &run.plan).collect();
        let hosts = plans[0].hosts.clone();
        Ok(Self {
            me: plans[0].host(&options.host)?,
            keeper: hosts.iter().position(|host| host.load).context("no host offers load")?,
            fingerprint: Sha256::digest(serde_json::to_vec(&plans)?).into(),
            port: options.port,
            patience_us: from_seconds(options.patience),
            notice_us: from_seconds(options.notice),
            sick_percent: options.sick_percent,
            hosts,
            runs,
        })
    }
}

impl Run {
    fn new(options: &Options, list: &str, name: String, path: PathBuf) -> Result<Self> {
        let scenario = Flags { scenario: Some(path), ..Flags::default() }.scenario()?;
        let by_liars = |flood: &Flood| *flood == Flood::Validator || flood.is_junk();
        ensure!(scenario.floods.iter().all(by_liars), "only liars can flood on several hosts");
        let hosts = Host::parse_list(list, &scenario.profile)?;
        let last = options.port.checked_add(scenario.processes()).context("--port is too high")?;
        let work = options.work.join(&name);
        Ok(Self {
            plan: Arc::new(Plan::new(
                scenario,
                hosts,
                (options.port + 1..=last).collect(),
                work.join("plan"),
            )?),
            record: work.join("record"),
            incoming: work.join("incoming"),
            data: options.data.as_ref().unwrap_or(&options.work).join(&name).join("data"),
            out: options.out.join(&name),
            name,
        })
    }
}
