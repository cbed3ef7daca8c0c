//! One run: the clock, the agenda, and what the plan and the clients do to the hosts.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::{Batch, Header, Slot, Transfer};
use tidewater_scenario::seed;
use tidewater_validator::{Command, Event, LINKS_INTERVAL, Phase};

use super::agenda::Agenda;
use super::archiver::Errand;
use super::clients::{self, Clients};
use super::cluster::Cluster;
use super::disk::Mishap;
use super::faults::Fault;
use super::follower::Follower;
use super::host::{Host, Input};
use super::network::Network;
use super::oracle::{Oracle, Verdict, require};
use super::plan::{Blunder, Plan};
use super::succession::Operators;
use super::withholding::Withholding;
use super::workers::Workers;
use super::{HostId, MS, Micros, SECOND};

const REVIEW_INTERVAL: Micros = 250 * MS;

/// Clients go on for this long after the healing.
const LAST_ORDERS: Micros = 3 * SECOND;

/// More ticks than this at one instant, and a validator is spinning.
const MAX_TICKS_AT_ONCE: u32 = 5_000;

pub(super) enum Happening {
    /// For one life of a host or, as datagrams are, for whichever is running by then.
    Input(HostId, Option<u32>, Input),
    Fault(Fault),
    Wake(HostId),
    Heal,
    Client,
    Barrier,
    Starve,
    Follower,
    Review,
}

pub(super) struct World<'a> {
    pub(super) plan: &'a Plan,
    pub(super) cluster: &'a Cluster,
    pub(super) tracing: bool,
    /// Of the commands so far, if one is wanted.
    pub(super) digest: Option<u64>,
    pub(super) now: Micros,
    pub(super) rng: ChaCha8Rng,
    pub(super) agenda: Agenda<Happening>,
    pub(super) hosts: Vec<Host>,
    /// [`Host::next_tick`] of each.
    pub(super) ticks: Vec<Micros>,
    pub(super) network: Network,
    pub(super) withholding: Withholding,
    /// In a schism, the first seal of each slot that has reached each host.
    pub(super) first_seals: BTreeMap<(HostId, Slot), Header>,
    pub(super) workers: Workers,
    /// The most steps that an honest validator has taken in one event.
    pub(super) most_steps: u64,
    pub(super) oracle: Oracle<'a>,
    /// Kept to save an allocation for each event.
    pub(super) commands: Vec<Command>,
    pub(super) clients: Clients,
    pub(super) follower: Option<Follower>,
    pub(super) operators: Operators,
}

impl<'a> World<'a> {
    pub(super) fn new(plan: &'a Plan, cluster: &'a Cluster, tracing: bool) -> Self {
        let mut rng = seed::rng(plan.seed, "world", 0);
        let mut hosts: Vec<_> =
            plan.hosts().into_iter().map(|id| Host::new(id, plan, cluster, &mut rng)).collect();
        hosts
            .iter_mut()
            .rev()
            .take(plan.ghosts().len())
            .for_each(|it| (it.honest, it.is_ghost) = (false, true));
        let mut agenda = Agenda::new();
        for host in 0..hosts.len() {
            agenda.add(rng.random_range(0..100 * MS), Happening::Fault(Fault::Restart(host, None)));
        }
        for (at, fault) in &plan.faults {
            agenda.add((100 * MS).max(*at), Happening::Fault(fault.clone()));
        }
        agenda.add(plan.heal_at, Happening::Heal);
        agenda.add(SECOND, Happening::Client);
        agenda.add(0, Happening::Review);
        if plan.has_barriers {
            agenda.add(0, Happening::Barrier);
        }
        if plan.is_starving {
            agenda.add(0, Happening::Starve);
        }
        let follower = (!plan.sources.is_empty()).then(|| Follower::new(plan, cluster));
        follower.iter().for_each(|_| agenda.add(0, Happening::Follower));
        Self {
            plan,
            cluster,
            tracing,
            digest: None,
            now: 0,
            agenda,
            ticks: vec![Micros::MAX; hosts.len()],
            network: Network::new(hosts.len(), plan.diameter, &mut rng),
            hosts,
            rng,
            withholding: Withholding::NOTHING,
            first_seals: BTreeMap::new(),
            workers: Workers::default(),
            most_steps: 0,
            oracle: Oracle::new(plan, cluster),
            commands: Vec::new(),
            clients: Clients::new(plan),
            follower,
            operators: Operators::default(),
        }
    }

    /// Runs until `end`, or until the oracle has seen enough.
    pub(super) fn run_until(&mut self, end: Micros) -> Verdict {
        let mut ticks_at_once = 0;
        while self.now < end {
            let (due, host) = self.ticks.iter().copied().zip(0..).min().expect("there are hosts");
            if let Some((at, happening)) = self.agenda.pop_by(due) {
                self.now = self.now.max(at);
                if self.happen(happening)? {
                    break;
                }
            } else {
                ticks_at_once = if due > self.now { 0 } else { ticks_at_once + 1 };
                require!(ticks_at_once < MAX_TICKS_AT_ONCE, "no spinning", "host {host} is always due");
                self.now = self.now.max(due);
                // Any event serves as a tick.
                self.handle(host, Event::Clock(self.plan.wall_clocks.read(host, self.now)))?;
            }
        }
        Ok(())
    }

    /// Says whether the run is over.
    fn happen(&mut self, happening: Happening) -> Verdict<bool> {
        match happening {
            Happening::Input(host, life, input) if life.is_none_or(|life| life == self.hosts[host].life) => {
                self.deliver(host, input)?;
            }
            Happening::Input(..) => {}
            Happening::Fault(fault) => self.strike(fault)?,
            Happening::Wake(host) => {
                let (life, process) = (self.hosts[host].life, self.hosts[host].process.as_mut());
                for input in process.map(|process| std::mem::take(&mut process.backlog)).unwrap_or_default() {
                    self.agenda.add(self.now, Happening::Input(host, Some(life), input));
                }
            }
            Happening::Heal => {
                self.trace(format_args!("healed"));
                self.network.heal();
            }
            Happening::Client
                if self.plan.transfers_per_s > 0
                    && (self.now < self.plan.heal_at + LAST_ORDERS || self.awaits_an_epoch()) =>
            {
                let host = self.rng.random_range(0..self.hosts.len());
                self.submit(host, 1)?;
                let gap = self.rng.random_range(0..2 * SECOND / self.plan.transfers_per_s);
                self.agenda.add(self.now + gap, Happening::Client);
            }
            Happening::Client => {}
            Happening::Barrier => {
                let (hosts, ticket) = (self.hosts.len(), self.oracle.on_barrier_asked(self.now));
                let (host, gap) =
                    (self.rng.random_range(0..hosts), self.rng.random_range(0..SECOND / hosts as u64));
                self.agenda.add(self.now + gap, Happening::Barrier);
                self.deliver(host, Input::Event(Box::new(Event::Barrier(ticket))))?;
            }
            Happening::Starve => {
                self.agenda.add(self.now + LINKS_INTERVAL.as_micros() as Micros, Happening::Starve);
                for host in 0..self.hosts.len() {
                    let percent = self.plan.waiting_percent(host, self.now);
                    // The worst off are behind with their inboxes too, though not so far that they would trail.
                    let (waited, unread) = (LINKS_INTERVAL * percent / 100, LINKS_INTERVAL * percent / 20);
                    let (unsent, deliveries) = Default::default();
                    self.deliver(
                        host,
                        Input::Event(Box::new(Event::Links { unsent, unread, waited, deliveries })),
                    )?;
                }
            }
            Happening::Follower => self.follow()?,
            Happening::Review => return self.review(),
        }
        Ok(false)
    }

    fn review(&mut self) -> Verdict<bool> {
        self.agenda.add(self.now + REVIEW_INTERVAL, Happening::Review);
        let is_closing = self.follower.as_ref().is_some_and(|follower| follower.closing.is_some());
        Ok((is_closing || self.review_validators()?) && self.review_follower()?)
    }

    fn review_validators(&mut self) -> Verdict<bool> {
        // A client reads the chain, and so comes upon any damage.
        for host in 0..self.hosts.len() {
            if let Some(&block) = self.hosts[host].disk.rotten.first() {
                self.deliver(host, Input::Event(Box::new(Event::Damaged(block))))?;
                self.deliver(host, Input::Archive(Box::new(Errand::Mend(block))))?;
            }
        }
        self.confirm_disks()?;
        self.operate()?;
        self.haunt()?;
        self.ask_archive()?;
        let honest = self.hosts.iter().filter(|host| host.honest);
        let running: Vec<_> = honest.filter_map(|host| Some((host.validator()?, &host.disk))).collect();
        let mut idle_liars = 0;
        for host in self.hosts.iter().filter(|it| !it.is_ghost) {
            let status = host.status(self.now);
            if host.honest && status.as_ref().is_some_and(|status| status.stall.is_some()) {
                self.oracle.paths.reach("stall: reported");
            } else if !host.honest && status.is_none_or(|status| status.phase != Phase::Voting) {
                idle_liars += self.oracle.committee().stake(host.id);
            }
        }
        self.oracle.review(self.now, &running, idle_liars)
    }

    /// Plays the operators of validators that wait for one, which only a reboot may bring about.
    fn confirm_disks(&mut self) -> Verdict {
        for index in 0..self.hosts.len() {
            let host = &self.hosts[index];
            if host.status(self.now).and_then(|it| it.unanswered).is_none_or(|it| it.is_confirmed) {
                continue;
            }
            require!(host.disk.is_rebooted(), "no operator", "host {index} waits for one, with no reboot");
            let is_willing = !host.disk.is_restored() || self.plan.blunder == Some(Blunder::FalseConfirm);
            if is_willing && !self.is_fence_owed() {
                self.confirm_disk(index)?;
            }
        }
        Ok(())
    }

    /// Whether the network has healed and honest voters keep the chain moving, which must be enough.
    fn is_fence_owed(&self) -> bool {
        let moves = |host: &&Host| {
            host.honest
                && host.status(self.now).is_some_and(|it| it.phase == Phase::Voting && it.stall.is_none())
        };
        let committee = self.oracle.committee();
        let moving = self.hosts.iter().filter(moves).map(|host| committee.stake(host.id)).sum();
        self.now >= self.plan.heal_at && committee.reaches(moving, 60)
    }

    pub(super) fn confirm_disk(&mut self, index: HostId) -> Verdict {
        let host = &self.hosts[index];
        if host.disk.is_restored() {
            self.oracle.on_misled(host.id, "old disk: falsely confirmed");
        }
        self.deliver(index, Input::Event(Box::new(Event::Confirm)))
    }

    fn submit(&mut self, host: HostId, count: usize) -> Verdict {
        let (height, balance) = (self.oracle.height(), |address: &_| self.oracle.balance(address));
        let transfers =
            (0..count).map(|_| self.clients.next(self.cluster, height, balance, &mut self.rng)).collect();
        self.hand_in(host, transfers)
    }

    pub(super) fn hand_in(&mut self, host: HostId, transfers: Vec<Transfer>) -> Verdict {
        let batch = Arc::new(Batch::new(&self.cluster.chain.id(), transfers));
        self.oracle.on_issued(&batch);
        let Some(process) = &mut self.hosts[host].process else { return Ok(()) };
        let ticket = process.submitted.len() as u64;
        process.submitted.push(batch.clone());
        self.deliver(host, Input::Event(Box::new(Event::Submit { ticket, batch })))
    }

    fn strike(&mut self, fault: Fault) -> Verdict {
        self.trace(format_args!("{fault:?}"));
        match fault {
            Fault::Weather(weather) => self.network.weather = weather,
            Fault::Partition(cuts) => self.network.cuts = cuts,
            Fault::Pause(host, length) => self.pause(host, (self.now + length).min(self.plan.heal_at)),
            Fault::Slow(host, slowness) => self.hosts[host].slowness = slowness,
            Fault::Crash { host, after_commands: 0 } => self.crash(host)?,
            Fault::Crash { host, after_commands } => {
                self.hosts[host]
                    .process
                    .iter_mut()
                    .for_each(|it| it.crash_after_commands = Some(after_commands));
            }
            Fault::Restart(host, mishap) => self.restart(host, mishap)?,
            Fault::BackUp(host) => self.hosts[host].disk.back_up(),
            Fault::LeakKeys => self.leak_keys(),
            Fault::Rot(host) => {
                let disk = &mut self.hosts[host].disk;
                let durable =
                    Vec::from_iter((disk.first()..=disk.durable_height()).filter_map(|it| disk.whole(it)));
                if let Some(block) = durable.choose(&mut self.rng).map(|stored| stored.block.id()) {
                    disk.rotten.insert(block);
                    self.oracle.paths.reach("disk: final block damaged");
                }
            }
            Fault::RotShare(host) => self.hosts[host].disk.shelf.spoil(&mut self.rng),
            Fault::OldShares(host) => {
                self.crash(host)?;
                self.hosts[host].disk.restore_shares();
                self.oracle.paths.reach("disk: shares older than the log");
            }
            Fault::FailRead(host) => {
                self.hosts[host].disk.fails_to_read = true;
                self.oracle.paths.reach("disk: a read fails at the next start");
            }
            Fault::Surge(host, count) => self.submit(host, count)?,
            Fault::Pile { host, spent_at, transfers } => {
                let (all, pile) = clients::overspend(self.cluster, self.oracle.height(), transfers);
                self.pause(host, (self.now + SECOND).min(self.plan.heal_at));
                self.hand_in(spent_at, vec![all])?;
                self.hand_in(host, pile)?;
            }
            Fault::Withhold(withholding) => self.withholding = *withholding,
        }
        Ok(())
    }

    /// Until then it handles nothing, and what comes for it waits.
    pub(super) fn pause(&mut self, host: HostId, until: Micros) {
        let until = until.max(self.hosts[host].paused_until);
        self.hosts[host].paused_until = until;
        self.ticks[host] = self.hosts[host].next_tick();
        self.agenda.add(until, Happening::Wake(host));
    }

    pub(super) fn crash(&mut self, index: HostId) -> Verdict {
        self.trace(format_args!("host {index} is down"));
        let host = &mut self.hosts[index];
        (host.process, host.life, host.paused_until) = (None, host.life + 1, 0);
        self.ticks[index] = Micros::MAX;
        host.disk.snapshot.lose_power(self.now);
        let survivors = host.disk.lose_power(&mut self.rng);
        if self.plan.reboots(index, host.life) {
            host.disk.reboot();
        }
        if host.honest {
            survivors
                .iter()
                .try_for_each(|entry| self.oracle.on_durable(self.now, host.id, entry, &host.disk))?;
            self.oracle.on_power_cut(host.id, &host.disk);
        }
        Ok(())
    }

    pub(super) fn restart(&mut self, index: HostId, mishap: Option<Mishap>) -> Verdict {
        match &self.hosts[index].process {
            _ if self.is_kept_down(index) => return Ok(()),
            Some(process) if process.crash_after_commands.is_none() => return Ok(()),
            Some(_) => self.crash(index)?,
            None => {}
        }
        let host = &mut self.hosts[index];
        mishap.inspect(|&mishap| host.disk.suffer(mishap, &mut self.rng));
        if mishap == Some(Mishap::Old) && self.plan.blunder == Some(Blunder::RolledBackAnchor) {
            host.disk.roll_back_anchor();
            self.oracle.on_misled(host.id, "old disk: its anchor is rolled back too");
        }
        self.oracle.paths.reach(match mishap {
            None if host.life == 0 => "start: first",
            None if host.disk.is_rebooted() => "start: with its disk, after a reboot",
            Some(Mishap::Old) if host.disk.is_rebooted() => "start: with an old disk, after a reboot",
            None => "start: with its disk",
            Some(Mishap::Old) => "start: with an old disk",
            Some(Mishap::Empty) => "start: with an empty disk",
            Some(Mishap::Damaged) => "start: with a damaged disk",
        });
        let recovered = host.start(self.now, self.plan, self.cluster, &mut self.rng);
        self.ticks[index] = host.next_tick();
        self.plan_turn(index);
        let host = &self.hosts[index];
        if let Some(validator) = host.validator().filter(|_| host.honest) {
            let others = self.hosts.iter().filter(|other| other.honest && other.id != host.id);
            self.oracle.on_start(
                self.now,
                validator,
                (&recovered, mishap),
                others.map(|it| (it.id, &it.disk)),
            );
        }
        Ok(())
    }

    pub(super) fn trace(&self, line: std::fmt::Arguments) {
        if self.tracing {
            println!("{:>9.3} {line}", self.now as f64 / MS as f64);
        }
    }
}
