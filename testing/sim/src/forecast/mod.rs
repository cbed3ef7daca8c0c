//! Plays a scenario on real validators in simulated time, with limited links and measured processor costs, so that one
//! machine can tell how 1,200 would fare. `docs/reference/lab.md` says what is modelled and what is not.
//!
//! Nothing reaches another host sooner than the shortest wire allows. So all hosts run side by side for that long, and
//! then exchange what they sent. The outcome does not depend on the number of threads.

mod change;
mod clients;
mod costs;
mod desk;
mod diary;
mod figures;
mod host;
mod inbox;
mod layout;
mod link;
mod merchants;
mod processors;
mod received;
mod report;
mod slots;
mod stage;
mod storm;
mod threads;
mod uplink;
mod world;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_scenario::fault::{Disk, Fault};
use tidewater_scenario::plan::{self, Plan};
use tidewater_scenario::{Machines, Scenario};

pub use self::report::Forecast;
use self::stage::Stage;
use self::world::World;

/// True time, or a length of it.
type Nanos = u64;
const US: Nanos = 1_000;
const MS: Nanos = 1_000 * US;
const SECOND: Nanos = 1_000 * MS;

/// Hosts run in this many batches, each with mail of its own.
const BATCHES: usize = 24;

/// What only `forecast` takes. Each flag overrides the scenario.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct Options {
    /// Each validator's link, in Mbit/s each way [default: 1000]
    #[arg(long, value_name = "MBIT")]
    pub link_mbit: Option<u32>,
    /// Gives a validator this much for each percent of the stake that it holds, if that is more
    #[arg(long, value_name = "MBIT")]
    pub link_mbit_per_percent: Option<u32>,
    /// Puts this many validators on each machine [default: 1]
    #[arg(long, value_name = "COUNT")]
    pub per_machine: Option<usize>,
    /// How many datagrams a machine can send in a second. It queues 2,000, and drops the rest [default: no limit]
    #[arg(long, value_name = "RATE")]
    pub machine_datagrams_per_s: Option<u64>,
    /// Makes the workers, who check signatures and code slices, take this many times as long [default: 1]
    #[arg(long, value_name = "TIMES")]
    pub slowdown: Option<u64>,
    /// Makes the machines differ: each draws its own slowdown, up to this
    #[arg(long, value_name = "TIMES")]
    pub slowest: Option<u64>,
    /// Makes every sync take this long, from when the load begins [default: 3.2]
    #[arg(long, value_name = "MS")]
    pub sync_ms: Option<u64>,
    /// The cores that a machine's validators share [default: one for every thread]
    #[arg(long, value_name = "COUNT")]
    pub cores: Option<f64>,
    /// A fleet's machines.json. Each machine has its time stolen as one of those had. It needs --cores
    #[arg(long, value_name = "FILE")]
    pub recorded: Option<PathBuf>,
    /// The cap on a relay's share
    #[arg(long, value_name = "P")]
    pub relay_cap_percent: Option<u32>,
    /// Changes the committee 6 s into the load: the last COUNT validators replace as many others. Four replay windows are
    /// simulated before that, so make the window short
    #[arg(long, value_name = "COUNT")]
    pub replace: Option<u16>,
    /// How many threads do the simulating [default: one on each core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

impl Options {
    fn over(&self, file: Machines) -> Machines {
        Machines {
            link_mbit: self.link_mbit.unwrap_or(file.link_mbit),
            link_mbit_per_percent: self.link_mbit_per_percent.unwrap_or(file.link_mbit_per_percent),
            per_machine: self.per_machine.unwrap_or(file.per_machine),
            machine_datagrams_per_s: self.machine_datagrams_per_s.or(file.machine_datagrams_per_s),
            slowdown: self.slowdown.unwrap_or(file.slowdown),
            slowest: self.slowest.or(file.slowest),
            sync_ms: self.sync_ms.or(file.sync_ms),
            cores: self.cores.or(file.cores),
            recorded: self.recorded.clone().or(file.recorded.clone()),
            ..file
        }
    }
}

/// Plays `scenario`.
pub fn run(mut scenario: Scenario, options: &Options) -> Result<Forecast> {
    let machines = options.over(scenario.forecast.clone().unwrap_or_default());
    machines.check()?;
    scenario.relay_cap_percent = options.relay_cap_percent.or(scenario.relay_cap_percent);
    let ports = (1..=scenario.validators as u16).collect();
    let mut plan = Plan::new(scenario, vec![plan::Host::local()], ports, PathBuf::new())?;
    let sites = layout::sites(&mut plan, &machines)?;
    let playable = |fault: &Fault| {
        matches!(
            fault,
            Fault::Kill { .. }
                | Fault::Restart { disk: Disk::Intact, .. }
                | Fault::Partition { one_way: false, .. }
                | Fault::Degrade { .. }
                | Fault::Heal
                | Fault::Slow { .. }
        )
    };
    ensure!(
        plan.faults.iter().all(|timed| playable(&timed.fault)),
        "a forecast's only faults are `kill`, `restart` with an intact disk, a two-way `partition`, `degrade`, `heal` and `slow`; \
         use `run` for the others"
    );
    ensure!(plan.scenario.floods.is_empty(), "a forecast plays no floods; use `run`");
    let threads = rayon::ThreadPoolBuilder::new().num_threads(options.threads.map_or(0, usize::from));
    threads.build()?.install(|| World::new(&Stage::new(plan, machines, options.replace)?, sites).play())
}

fn nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64) as Nanos
}
