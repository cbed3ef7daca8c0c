//! Plays a scenario on real validators in simulated time, with limited links and measured processor costs, so that one
//! machine can tell how 1,200 would fare. `docs/reference/lab.md` says what is modelled and what is not.
//!
//! Nothing reaches another host sooner than the shortest wire allows. So all hosts run side by side for that long, and
//! then exchange what they sent. The outcome does not depend on the number of threads.

mod change;
mod clients;
mod costs;
mod diary;
mod figures;
mod host;
mod link;
mod received;
mod report;
mod slots;
mod stage;
mod storm;
mod uplink;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use tidewater_chain::SLOTS_PER_WINDOW;
use tidewater_scenario::fault::{Disk, Fault};
use tidewater_scenario::outages::{Outages, ROUND_INTERVAL};
use tidewater_scenario::plan::{self, Plan};
use tidewater_scenario::{Machines, Scenario};
use tidewater_validator::Event;

use self::host::Host;
use self::link::Mail;
pub use self::report::Forecast;
use self::stage::Stage;
use self::uplink::{Sides, Uplink};

/// True time, or a length of it.
type Nanos = u64;
const MS: Nanos = 1_000_000;
const SECOND: Nanos = 1_000 * MS;

/// Hosts run in this many batches, each with mail of its own.
const BATCHES: usize = 24;
const LONGEST_START: Nanos = 60 * SECOND;
/// The load begins so many blocks before a boundary.
const LEAD_BLOCKS: u64 = 15;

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
            machine_mbit: file.machine_mbit,
            machine_queue_ms: file.machine_queue_ms,
            forged_gaps_ms: file.forged_gaps_ms,
            slowdown: self.slowdown.unwrap_or(file.slowdown),
            slowest: self.slowest.or(file.slowest),
            sync_ms: self.sync_ms.or(file.sync_ms),
        }
    }
}

/// Plays `scenario`.
pub fn run(mut scenario: Scenario, options: &Options) -> Result<Forecast> {
    let machines = options.over(scenario.forecast.unwrap_or_default());
    ensure!(
        machines.link_mbit > 0 && machines.per_machine > 0,
        "link_mbit and per_machine must be at least 1"
    );
    scenario.relay_cap_percent = options.relay_cap_percent.or(scenario.relay_cap_percent);
    let ports = (1..=scenario.validators as u16).collect();
    let mut plan = Plan::new(scenario, vec![plan::Host::local()], ports, PathBuf::new())?;
    if machines.per_machine > 1 {
        name_machines(&mut plan, machines.per_machine);
    }
    let playable = |fault: &Fault| {
        matches!(
            fault,
            Fault::Kill { .. }
                | Fault::Restart { disk: Disk::Intact, .. }
                | Fault::Partition { one_way: false, .. }
                | Fault::Heal
                | Fault::Slow { .. }
        )
    };
    ensure!(
        plan.faults.iter().all(|timed| playable(&timed.fault)),
        "a forecast's only faults are `kill`, `restart` with an intact disk, a two-way `partition`, `heal` and `slow`; \
         use `run` for the others"
    );
    ensure!(plan.scenario.floods.is_empty(), "a forecast plays no floods; use `run`");
    let threads = rayon::ThreadPoolBuilder::new().num_threads(options.threads.map_or(0, usize::from));
    threads.build()?.install(|| World::new(&Stage::new(plan, machines, options.replace)?).play())
}

/// Lets validators see from the genesis which of them share a machine.
fn name_machines(plan: &mut Plan, per_machine: usize) {
    let machine = |number| plan::Host { address: format!("machine-{number}"), ..plan::Host::local() };
    plan.hosts = (0..plan.roles.len().div_ceil(per_machine)).map(machine).collect();
    plan.placement = (0..plan.roles.len()).map(|id| id / per_machine).collect();
}

fn nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64) as Nanos
}

struct World<'a> {
    stage: &'a Stage,
    now: Nanos,
    hosts: Vec<Host<'a>>,
    /// One for each machine. Hosts with neighbouring numbers share one.
    uplinks: Vec<Uplink>,
    sides: Sides,
    outages: Outages,
    /// What each batch of hosts has sent.
    mail: Vec<Mail>,
}

impl<'a> World<'a> {
    fn new(stage: &'a Stage) -> Self {
        let hosts: Vec<_> = stage.plan.ids().into_par_iter().map(|id| Host::new(id, stage)).collect();
        let mail = (0..BATCHES).map(|_| hosts.iter().map(|_| Vec::new()).collect()).collect();
        let machines = hosts.chunks(stage.machines.per_machine);
        let uplinks = machines.map(|_| Uplink::new(&stage.machines)).collect();
        Self { stage, now: 0, hosts, uplinks, sides: Sides::default(), outages: Outages::default(), mail }
    }

    fn play(mut self) -> Result<Forecast> {
        let leaders = (0..8).map(|window| self.stage.chain.leader(1 + window * SLOTS_PER_WINDOW));
        let name = |id| format!("{id}{}", if self.stage.plan.is_honest(id) { "" } else { " (lying)" });
        eprintln!("the first leaders: {}", leaders.map(name).collect::<Vec<_>>().join(", "));
        let cue = storm::cue(self.stage)?;
        if cue > 0 {
            eprintln!("the load waits for slot {cue}, just before the storm");
        }
        let patience = LONGEST_START + cue * self.stage.chain.slot_time().as_nanos() as Nanos;
        while !self.hosts.iter().all(|host| host.is_ready(cue)) {
            ensure!(self.now < patience, "some validators are a minute late with their first final blocks");
            self.step()?;
        }
        self.approach_boundary()?;
        let (start, Plan { scenario, faults, .. }) = (self.now, &self.stage.plan);
        self.hosts.iter_mut().for_each(|host| host.open_to_clients(start));
        for timed in faults {
            self.run_until(start + nanos(timed.at_s))?;
            self.inflict(&timed.fault);
        }
        let end = start + nanos(scenario.load_seconds());
        self.run_until(end)?;
        while self.now < end + nanos(scenario.drain_seconds) && self.hosts.iter().any(Host::owes_answers) {
            self.step()?;
        }
        let dropped = self.uplinks.iter().map(|uplink| uplink.dropped).sum();
        let diaries: Vec<_> = self.hosts.into_par_iter().map(|host| host.diary).collect();
        Ok(Forecast::new(self.stage, &diaries, start..self.now, dropped))
    }

    /// Hands one validator the proposal, if there is one, and starts the newcomers once it is final.
    fn approach_boundary(&mut self) -> Result<()> {
        let Stage { replacement: Some(replacement), chain, steady, .. } = self.stage else { return Ok(()) };
        let proposal = Event::Proposal(Box::new(replacement.approved.clone()));
        self.hosts[usize::from(steady[0])].tell(self.now, proposal);
        let (mut newcomers, posted_at) = (replacement.newcomers.clone(), self.now);
        let patience = LONGEST_START + 2 * chain.activation_delay() * chain.slot_time().as_nanos() as Nanos;
        while chain.epoch(1).is_none_or(|next| self.stage.height() as u64 + LEAD_BLOCKS < next.first_height) {
            ensure!(self.now < posted_at + patience, "the change of committee is a minute late");
            self.step()?;
            if chain.epoch(1).is_some() {
                newcomers.by_ref().for_each(|id| self.hosts[usize::from(id)].start(self.now));
            }
        }
        Ok(())
    }

    fn inflict(&mut self, fault: &Fault) {
        self.outages.note(fault);
        match fault {
            Fault::Partition { sides, .. } => self.sides = Sides::new(self.hosts.len(), sides),
            Fault::Heal => self.sides = Sides::default(),
            _ => (0..).zip(&self.hosts).for_each(|(id, host)| host.brake.apply(id, fault)),
        }
        for &id in fault.victims() {
            self.hosts[usize::from(id)].kill(self.now);
            if let Fault::Restart { reboot, .. } = *fault {
                if reboot {
                    self.hosts[usize::from(id)].reboot();
                }
                self.hosts[usize::from(id)].start(self.now);
            }
        }
    }

    fn run_until(&mut self, end: Nanos) -> Result<()> {
        while self.now < end {
            self.step()?;
        }
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        let is_round_due = self.now % (ROUND_INTERVAL.as_nanos() as Nanos) < self.stage.shortest_wire;
        if is_round_due {
            let is_due = |id: &_| self.outages.may_need_operator(*id, &self.stage.plan);
            for id in self.stage.plan.ids().filter(is_due) {
                self.hosts[usize::from(id)].confirm_disk_if_awaited(self.now);
            }
        }
        let (end, per_machine) = (self.now + self.stage.shortest_wire, self.stage.machines.per_machine);
        let machines = self.uplinks.len().div_ceil(BATCHES);
        let batches =
            self.hosts.par_chunks_mut(machines * per_machine).zip(self.uplinks.par_chunks_mut(machines));
        batches.zip(&mut self.mail).with_max_len(1).for_each(|((hosts, uplinks), mail)| {
            for (hosts, uplink) in hosts.chunks_mut(per_machine).zip(uplinks) {
                hosts.iter_mut().for_each(|host| host.run_until(end, &mut uplink.departures));
                uplink.pass_on(&self.sides, mail);
            }
        });
        for (batch, mail) in self.mail.iter_mut().enumerate() {
            for (host, sent) in self.hosts.iter_mut().zip(mail) {
                std::mem::swap(&mut host.inbound[batch], sent);
            }
        }
        if let Some(violation) = self.hosts.iter_mut().find_map(|host| host.violation.take()) {
            bail!("at {} ms: {violation}", end / MS);
        }
        if self.now / SECOND < end / SECOND {
            eprintln!("{} s simulated, {} blocks final", end / SECOND, self.stage.height());
        }
        self.now = end;
        Ok(())
    }
}
