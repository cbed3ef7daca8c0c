//! A simulated machine: a disk, a clock, and perhaps a running validator.

use std::rc::Rc;
use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{Batch, Recovered, ValidatorId, Verifier};
use tidewater_ledger::Ledger;
use tidewater_validator::{Event, Machine, Message, Setup, Status, Time, Validator};

use super::Micros;
use super::archiver::{Archiver, Errand};
use super::cluster::Cluster;
use super::disk::Disk;
use super::plan::Plan;

/// Clocks run fast or slow by up to 1%.
const MAX_DRIFT_PER_MILLE: u64 = 10;

/// Something on its way to a validator.
pub(super) enum Input {
    /// A run of datagrams. Those that the weather has already had its way with are `spared` from now on.
    Datagrams {
        from: ValidatorId,
        messages: Rc<[Message]>,
        spared: bool,
    },
    /// A sync that covers so many entries of the log, and the event that has waited for it.
    Synced {
        entries: usize,
        then: Box<Event>,
    },
    Event(Box<Event>),
    Archive(Box<Errand>),
}

pub(super) struct Process {
    pub(super) machine: Box<dyn Machine>,
    pub(super) verifier: Arc<dyn Verifier>,
    pub(super) archiver: Archiver,
    started_at: Micros,
    /// What came while it was paused.
    pub(super) backlog: Vec<Input>,
    pub(super) crash_after_commands: Option<u32>,
    /// When the sync under way will be done.
    pub(super) disk_busy_until: Micros,
    /// Submissions by ticket.
    pub(super) submitted: Vec<Arc<Batch>>,
}

pub(super) struct Host {
    pub(super) id: ValidatorId,
    pub(super) honest: bool,
    /// It runs a leaked key on a false chain. See [`crate::haunting`].
    pub(super) is_ghost: bool,
    pub(super) disk: Disk,
    pub(super) process: Option<Process>,
    /// Counts crashes, so that one life's jobs and syncs do not come back to the next.
    pub(super) life: u32,
    pub(super) paused_until: Micros,
    /// How much longer jobs and syncs may take.
    pub(super) slowness: Micros,
    /// How long it takes over each final block.
    pub(super) commit_time: Micros,
    clock_per_mille: u64,
}

impl Host {
    pub(super) fn new(id: ValidatorId, plan: &Plan, cluster: &Cluster, rng: &mut impl Rng) -> Self {
        Self {
            id,
            honest: !plan.byzantine.contains(&id),
            is_ghost: false,
            disk: Disk::new(&cluster.chain),
            process: None,
            life: 0,
            paused_until: 0,
            slowness: 0,
            commit_time: plan.commit_time,
            clock_per_mille: rng.random_range(1000 - MAX_DRIFT_PER_MILLE..=1000 + MAX_DRIFT_PER_MILLE),
        }
    }

    /// Starts a validator from the disk, and returns what it found there.
    pub(super) fn start(
        &mut self,
        now: Micros,
        plan: &Plan,
        cluster: &Cluster,
        rng: &mut impl Rng,
    ) -> Recovered {
        let truth = &cluster.chain;
        let own = plan.succession.as_ref().map(|_| cluster.as_known_to(self.id, &self.disk.epochs()));
        let cluster = own.as_ref().unwrap_or(cluster);
        let Cluster { chain, verifier, allocations, .. } = cluster;
        let ledger = Ledger::genesis(chain, allocations.clone(), rng.random()).expect("they are the chain's");
        let ledger = self.disk.replay(chain, ledger);
        let (signer, mut recovered) = (cluster.signer(self.id), self.disk.open());
        if let Some(haunting) = plan.haunting().filter(|it| it.sleeper == self.id && now > it.leak_at) {
            haunting.warn(truth, chain, &mut recovered);
        }
        let mut validator = Validator::new(Setup {
            chain: chain.clone(),
            me: self.id,
            signer: signer.clone(),
            verifier: verifier.clone(),
            ledger,
            recovered: recovered.clone(),
            seed: rng.random(),
            tuning: plan.tuning_of(self.id),
        });
        // Twins that gave way to each other would be poor liars.
        if plan.byzantine.contains(&self.id) {
            validator.share_key();
        }
        let machine = match plan.lie.filter(|_| !self.honest) {
            Some(lie) => tidewater_liars::corrupt(
                lie,
                validator,
                signer,
                verifier.clone(),
                &plan.byzantine,
                rng.random(),
            ),
            None => Box::new(validator),
        };
        self.process = Some(Process {
            machine,
            verifier: verifier.clone(),
            archiver: Archiver::new(plan, cluster, self.id, self.life),
            started_at: now,
            backlog: Vec::new(),
            crash_after_commands: None,
            disk_busy_until: 0,
            submitted: Vec::new(),
        });
        recovered
    }

    pub(super) fn validator(&self) -> Option<&Validator> {
        self.process.as_ref().map(|process| process.machine.validator())
    }

    pub(super) fn status(&self, now: Micros) -> Option<Status> {
        self.validator().map(|validator| validator.status(self.clock(now)))
    }

    /// The time by the validator's own clock.
    pub(super) fn clock(&self, now: Micros) -> Time {
        let started_at = self.process.as_ref().map_or(now, |process| process.started_at);
        Time::from_nanos((now - started_at) * self.clock_per_mille)
    }

    /// When its own clock will read `time`.
    pub(super) fn true_time(&self, time: Time) -> Micros {
        let elapsed = (time.since_start().as_nanos() as u64).div_ceil(self.clock_per_mille);
        self.process.as_ref().map_or(Micros::MAX, |process| process.started_at + elapsed)
    }

    /// When the validator next wants a tick, in true time.
    pub(super) fn next_tick(&self) -> Micros {
        let due = |process: &Process| self.true_time(process.machine.deadline()).max(self.paused_until);
        self.process.as_ref().map_or(Micros::MAX, due)
    }
}
