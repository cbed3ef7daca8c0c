//! The commands for a run on several hosts. They share nothing but their arguments and the folders that they write.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use clap::Args;

use crate::clock::{from_seconds, now_us};
use crate::cluster::Cluster;
use crate::fault::{Disk, Fault, Who};
use crate::load::{Load, WARM_UP_US};
use crate::plan::{self, Host, Plan};
use crate::record::{self, Happening, Line, Log};
use crate::report::Report;
use crate::scenario::Flags;
use crate::{files, run};

/// The arguments of `plan`.
#[derive(Args)]
pub struct PlanArgs {
    /// Lines of `ADDRESS REGION [validators|load|both]`
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    #[command(flatten)]
    flags: Flags,
    /// Validator k uses this port plus k, for UDP and for HTTP
    #[arg(long, value_name = "PORT", default_value_t = 10_000)]
    first_port: u16,
    /// Writes the keys and configs of this host only
    #[arg(long, value_name = "ADDRESS")]
    host: Option<String>,
    /// Where validators keep their data [default: data/ in the plan's folder]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The plan's folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl PlanArgs {
    /// Writes the plan.
    pub fn execute(self) -> Result<()> {
        let scenario = self.flags.scenario()?;
        let hosts = Host::parse_list(&files::read_text(&self.hosts)?, &scenario.profile)?;
        let end =
            self.first_port.checked_add(scenario.validators as u16).context("--first-port is too high")?;
        let data = self.data.unwrap_or_else(|| self.out.join("data"));
        let plan = Plan::new(scenario, hosts, (self.first_port..end).collect(), self.out)?;
        plan.write(self.host.map(|address| plan.host(&address)).transpose()?, &data)?;
        let (id, validators, hosts) = (plan.chain()?.id(), plan.roles.len(), plan.hosts.len());
        println!("chain {id}: {validators} validators and {} clients on {hosts} hosts", plan.merchants.len());
        Ok(())
    }
}

/// Which host of which plan this is.
#[derive(Args)]
struct Place {
    /// The plan's folder
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// This host, as the list of hosts spells it
    #[arg(long, value_name = "ADDRESS")]
    host: String,
    /// Where this host's part of the record goes
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Place {
    fn open(&self) -> Result<(Arc<Plan>, usize)> {
        let plan = Plan::open(&self.plan)?;
        plan.host(&self.host).map(|host| (Arc::new(plan), host))
    }
}

/// The arguments of `host`.
#[derive(Args)]
pub struct HostArgs {
    #[command(flatten)]
    place: Place,
    /// Launches a new chain. Without this, the validators restart on whatever data they have
    #[arg(long)]
    init: bool,
    /// When the load begins, in Unix seconds. Given this, the scenario's faults are inflicted on time
    #[arg(long, value_name = "TIME")]
    start_at: Option<f64>,
}

impl HostArgs {
    /// Runs this host's validators until a signal ends it.
    pub fn execute(self) -> Result<()> {
        let (interrupted, (plan, host)) = (run::interruption()?, self.place.open()?);
        let mut cluster = Cluster::new(plan, host, &self.place.out)?;
        if self.init {
            cluster.launch()?;
        } else {
            let disk = if cluster.has_data() { Disk::Intact } else { Disk::Empty };
            cluster.inflict(&Fault::Restart { validators: cluster.ids(), disk })?;
        }
        eprintln!("running validators {:?}", cluster.ids());
        run::tend(
            &mut cluster,
            self.start_at.map(from_seconds),
            |_| Ok(interrupted.load(Ordering::Relaxed)),
        )?;
        cluster.inflict(&Fault::Kill { validators: cluster.ids() })
    }
}

/// The arguments of `wait`.
#[derive(Args)]
pub struct WaitArgs {
    /// The plan's folder
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
}

impl WaitArgs {
    /// Returns once every validator votes.
    pub fn execute(self) -> Result<()> {
        run::wait_until_voting(Arc::new(Plan::open(&self.plan)?))
    }
}

/// The arguments of `load`.
#[derive(Args)]
pub struct LoadArgs {
    #[command(flatten)]
    place: Place,
    /// When to begin, in Unix seconds. Give every host the same
    #[arg(long, value_name = "TIME")]
    start_at: f64,
}

impl LoadArgs {
    /// Offers this host's share of the load, if it has one.
    pub fn execute(self) -> Result<()> {
        let ((plan, host), start_us) = (self.place.open()?, from_seconds(self.start_at));
        if !plan.hosts[host].load {
            eprintln!("{} offers no load in this plan", self.place.host);
            return Ok(());
        }
        let load = Load::prepare(plan, host, &self.place.out)?;
        ensure!(
            now_us() + WARM_UP_US / 2 < start_us,
            "--start-at came before the load was ready; allow more time"
        );
        load.offer(start_us)
    }
}

/// The arguments of `mark`.
#[derive(Args)]
pub struct MarkArgs {
    /// The plan's folder
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// A folder that `report` will be given
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When it happened, in Unix seconds [default: now]
    #[arg(long, value_name = "TIME")]
    at: Option<f64>,
    /// The fault as a scenario spells it, such as '{ action = "kill", validators = { hosts = ["fra-1"] } }'
    fault: String,
}

impl MarkArgs {
    /// Records a fault that was inflicted from outside.
    pub fn execute(self) -> Result<()> {
        let plan = Plan::open(&self.plan)?;
        let asked = self.fault.parse::<toml::Value>().and_then(toml::Value::try_into::<Fault<Who>>);
        let fault = plan::resolve(&plan, &asked.context("that is not a fault; see docs/lab.md")?)?;
        let log = Log::open(&self.out, "marks")?;
        println!("{fault}");
        log.write(&Line {
            at_us: self.at.map_or_else(now_us, from_seconds),
            happening: Happening::Fault(fault),
        });
        log.check()
    }
}

/// The arguments of `report`.
#[derive(Args)]
pub struct ReportArgs {
    /// The plan's folder
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// Where the merged record and the report go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The folders that the hosts recorded into
    #[arg(value_name = "DIR")]
    parts: Vec<PathBuf>,
}

impl ReportArgs {
    /// Merges, checks and reports.
    pub fn execute(self) -> Result<Report> {
        let (plan, out): (_, &Path) = (Plan::open(&self.plan)?, &self.out);
        files::create_dir(out)?;
        record::describe(&plan, out)?;
        self.parts.iter().try_for_each(|part| record::merge(part, out))?;
        Report::write(&plan, out)
    }
}
