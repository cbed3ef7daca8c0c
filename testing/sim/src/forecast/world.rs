//! All machines and clients, played step by step.

use anyhow::{Result, bail, ensure};
use rand::Rng;
use rayon::prelude::*;
use tidewater_chain::{SLOTS_PER_WINDOW, ValidatorId};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::outages::{Outages, ROUND_INTERVAL};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::{Machines, seed};
use tidewater_validator::Event;

use super::host::Host;
use super::layout::Site;
use super::link::{Mail, Shared};
use super::merchants::Merchant;
use super::processors::Processors;
use super::report::{Forecast, Totals};
use super::stage::Stage;
use super::uplink::{Uplink, Wires};
use super::{BATCHES, MS, Nanos, SECOND, nanos, storm};

const LONGEST_START: Nanos = 60 * SECOND;
/// The load begins so many blocks before a boundary.
const LEAD_BLOCKS: u64 = 15;

/// One machine.
struct Server<'a> {
    hosts: Vec<Host<'a>>,
    shared: Shared,
    uplink: Uplink,
}

impl<'a> Server<'a> {
    fn new(stage: &'a Stage, Site { validators, supply, shares_uplink }: Site) -> Self {
        let processors = Processors::new(supply, stage.shortest_wire);
        let key = seed::rng(stage.plan.scenario.seed, "uplink", validators[0].into()).random();
        Self {
            hosts: validators.iter().map(|&id| Host::new(id, stage, processors.are_shared())).collect(),
            shared: Shared { processors, departures: Vec::new() },
            uplink: Uplink::new(
                &if shares_uplink { stage.machines.clone() } else { Machines::default() },
                key,
            ),
        }
    }

    fn run(&mut self, now: Nanos, end: Nanos, wires: &Wires, mail: &mut Mail) {
        self.shared.processors.begin_step(now);
        self.hosts.iter_mut().for_each(|host| host.run_until(end, &mut self.shared));
        self.uplink.pass_on(&mut self.shared, wires, mail);
    }
}

pub(super) struct World<'a> {
    stage: &'a Stage,
    now: Nanos,
    servers: Vec<Server<'a>>,
    /// Each validator's server, and its place there.
    places: Vec<(usize, usize)>,
    /// The roaming ones.
    merchants: Vec<Merchant<'a>>,
    wires: Wires,
    outages: Outages,
    /// What each batch of servers has sent.
    mail: Vec<Mail>,
}

impl<'a> World<'a> {
    pub(super) fn new(stage: &'a Stage, sites: Vec<Site>) -> Self {
        let mut places = vec![(0, 0); stage.plan.roles.len()];
        for (server, site) in sites.iter().enumerate() {
            (0..).zip(&site.validators).for_each(|(place, &id)| places[usize::from(id)] = (server, place));
        }
        let roaming = if stage.machines.roaming_clients { stage.plan.merchants.len() as u16 } else { 0 };
        Self {
            stage,
            now: 0,
            servers: sites.into_par_iter().map(|site| Server::new(stage, site)).collect(),
            merchants: (0..roaming).map(|number| Merchant::new(stage, number)).collect(),
            wires: Wires::default(),
            outages: Outages::default(),
            mail: (0..BATCHES).map(|_| places.iter().map(|_| Vec::new()).collect()).collect(),
            places,
        }
    }

    fn hosts(&mut self) -> impl Iterator<Item = &mut Host<'a>> {
        self.servers.iter_mut().flat_map(|server| &mut server.hosts)
    }

    fn host(&mut self, id: ValidatorId) -> &mut Host<'a> {
        let (server, place) = self.places[usize::from(id)];
        &mut self.servers[server].hosts[place]
    }

    pub(super) fn play(mut self) -> Result<Forecast> {
        let leaders = (0..8).map(|window| self.stage.chain.leader(1 + window * SLOTS_PER_WINDOW));
        let name = |id| format!("{id}{}", if self.stage.plan.is_honest(id) { "" } else { " (lying)" });
        eprintln!("the first leaders: {}", leaders.map(name).collect::<Vec<_>>().join(", "));
        let cue = storm::cue(self.stage)?;
        if cue > 0 {
            eprintln!("the load waits for slot {cue}, just before the storm");
        }
        let patience = LONGEST_START + cue * self.stage.chain.slot_time().as_nanos() as Nanos;
        while !self.hosts().all(|host| host.is_ready(cue)) {
            ensure!(self.now < patience, "some validators are a minute late with their first final blocks");
            self.step()?;
        }
        self.approach_boundary()?;
        let (start, Plan { scenario, faults, .. }) = (self.now, &self.stage.plan);
        self.hosts().for_each(|host| host.open_to_clients(start));
        self.servers.iter_mut().for_each(|server| server.shared.processors.begin_load(start));
        self.merchants.par_iter_mut().for_each(|merchant| merchant.begin_load(start));
        for timed in faults {
            self.run_until(start + nanos(timed.at_s))?;
            self.inflict(&timed.fault);
        }
        let end = start + nanos(scenario.load_seconds());
        self.run_until(end)?;
        while self.now < end + nanos(scenario.drain_seconds)
            && (self.hosts().any(|host| host.owes_answers())
                || self.merchants.iter().any(Merchant::is_owed_answers))
        {
            self.step()?;
        }
        let totals = Totals {
            dropped: self.servers.iter().map(|server| server.uplink.dropped).sum(),
            attempts: self.merchants.iter().map(Merchant::attempts).sum(),
            busy: self.merchants.iter().map(|merchant| merchant.busy).sum(),
        };
        let mut diaries: Vec<_> =
            self.servers.into_par_iter().flat_map_iter(|it| it.hosts).map(|it| (it.id, it.diary)).collect();
        diaries.sort_by_key(|(id, _)| *id);
        let mut diaries = Vec::from_iter(diaries.into_iter().map(|(_, diary)| diary));
        self.merchants.into_iter().for_each(|merchant| merchant.close_books(&mut diaries));
        Ok(Forecast::new(self.stage, &diaries, start..self.now, totals))
    }

    /// Hands one validator the proposal, if there is one, and starts the newcomers once it is final.
    fn approach_boundary(&mut self) -> Result<()> {
        let Stage { replacement: Some(replacement), chain, steady, .. } = self.stage else { return Ok(()) };
        let proposal = Event::Proposal(Box::new(replacement.approved.clone()));
        let (mut newcomers, posted_at) = (replacement.newcomers.clone(), self.now);
        self.host(steady[0]).tell(posted_at, proposal);
        let patience = LONGEST_START + 2 * chain.activation_delay() * chain.slot_time().as_nanos() as Nanos;
        while chain.epoch(1).is_none_or(|next| self.stage.height() as u64 + LEAD_BLOCKS < next.first_height) {
            ensure!(self.now < posted_at + patience, "the change of committee is a minute late");
            self.step()?;
            if chain.epoch(1).is_some() {
                let now = self.now;
                newcomers.by_ref().for_each(|id| self.host(id).start(now));
            }
        }
        Ok(())
    }

    fn inflict(&mut self, fault: &Fault) {
        self.outages.note(fault);
        self.wires.apply(fault);
        self.hosts().for_each(|host| host.brake.apply(host.id, fault));
        for &id in fault.victims() {
            let (now, host) = (self.now, self.host(id));
            host.kill(now);
            if let Fault::Restart { reboot, .. } = *fault {
                if reboot {
                    host.reboot();
                }
                host.start(now);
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
        let (now, end, plan) = (self.now, self.now + self.stage.shortest_wire, &self.stage.plan);
        if now % (ROUND_INTERVAL.as_nanos() as Nanos) < self.stage.shortest_wire {
            for id in plan.ids() {
                if self.outages.may_need_operator(id, plan) {
                    self.host(id).confirm_disk_if_awaited(now);
                }
            }
        }
        self.serve_merchants(end);
        let per_batch = self.servers.len().div_ceil(BATCHES);
        let batches = self.servers.par_chunks_mut(per_batch).zip(&mut self.mail).with_max_len(1);
        batches.for_each(|(servers, mail)| {
            servers.iter_mut().for_each(|it| it.run(now, end, &self.wires, mail))
        });
        for host in self.servers.iter_mut().flat_map(|server| &mut server.hosts) {
            for (inbound, mail) in host.inbound.iter_mut().zip(&mut self.mail) {
                std::mem::swap(inbound, &mut mail[usize::from(host.id)]);
            }
        }
        if let Some(violation) = self.hosts().find_map(|host| host.violation.take()) {
            bail!("at {} ms: {violation}", end / MS);
        }
        if self.now / SECOND < end / SECOND {
            eprintln!("{} s simulated, {} blocks final", end / SECOND, self.stage.height());
        }
        self.now = end;
        Ok(())
    }

    /// Plays the roaming clients until `end`, on what the validators said in the last step.
    fn serve_merchants(&mut self, end: Nanos) {
        if self.merchants.is_empty() {
            return;
        }
        let mut pulses = vec![None; self.places.len()];
        for host in self.servers.iter_mut().flat_map(|server| &mut server.hosts) {
            let id = host.id;
            pulses[usize::from(id)] = host.pulse();
            for reply in host.desk().into_iter().flat_map(|desk| desk.replies.drain(..)) {
                self.merchants[usize::from(reply.merchant)].expect(id, reply);
            }
        }
        self.merchants.par_iter_mut().with_min_len(64).for_each(|it| it.run(self.now, end, &pulses));
        for (id, at, order) in self.merchants.iter_mut().flat_map(|merchant| merchant.requests.drain(..)) {
            let (server, place) = self.places[usize::from(id)];
            self.servers[server].hosts[place].desk().into_iter().for_each(|desk| desk.orders.add(at, order));
        }
    }
}
