//! Long outages, in which the stake that cannot be relied on decides each quorum.
//!
//! Brief faults that fall at random seldom leave the chain moving on a knife's edge, and never for long. In a siege some
//! honest validators are away for up to minutes, chosen so that the rest reach a threshold only with the liars, or with
//! one that will lose its disk. Then comes a turn of events, and a short second act.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::{Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::{seed, stake};

use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::withholding::Withholding;
use crate::{HostId, MS, Micros, SECOND, pick};

/// What liars do besides withholding. Only the last equivocates, and late: across a partition that splits the votes, and the siege is over.
const LIES: &[Lie] =
    &[Lie::FalseWelcome, Lie::FalseWelcome, Lie::WithholdRepair, Lie::Censor, Lie::Flood, Lie::Relapse];

/// Gives `plan` the cluster and the faults of a siege.
pub(super) fn draw(plan: Plan, rng: &mut impl Rng) -> Plan {
    let mut plan = cast(plan, rng);
    let begins_at = rng.random_range(SECOND..5 * SECOND);
    let longest = pick(rng, &[15, 15, 30, 30, 60, 60, 60, 60, 90, 240]) * SECOND;
    let turns_at = begins_at + rng.random_range(longest / 2..longest);
    plan.heal_at = turns_at + rng.random_range(SECOND..10 * SECOND);

    let mut siege = Siege { plan: &plan, away: 0, faults: Vec::new(), rng };
    siege.begin(begins_at, turns_at);
    siege.turn(turns_at);
    plan.faults = siege.faults;
    plan.faults.sort_by_key(|(at, _)| *at);
    plan
}

/// The liars come first and hold all that they may, or much of it. The next validator is the forgetful one.
fn cast(plan: Plan, rng: &mut impl Rng) -> Plan {
    let liars: &[Stake] = pick(rng, &[&[], &[12], &[19], &[19], &[10, 9]]);
    let forgetful = rng.random_range(1..=if liars.is_empty() { 39 } else { 20 });
    let weights: Vec<f64> = (0..rng.random_range(3..=4)).map(|_| rng.random_range(1.0..3.0)).collect();
    let others = stake::apportion(100 - forgetful - liars.iter().sum::<Stake>(), &weights);
    let gang = liars.len() as ValidatorId;
    Plan {
        stakes: [liars, &[forgetful], &others].concat(),
        byzantine: (0..gang).collect(),
        lie: (gang > 0).then(|| pick(rng, LIES)),
        forgetful: vec![gang],
        doomed: Vec::new(),
        // These cost too much over minutes.
        real_signatures: false,
        real_decoding: false,
        is_siege: true,
        ..plan
    }
}

pub(super) fn mask(validators: &[ValidatorId]) -> u64 {
    validators.iter().map(|id| 1 << id).sum()
}

pub(super) fn hosts_in(set: u64) -> impl Iterator<Item = HostId> {
    (0..u64::BITS as HostId).filter(move |host| set >> host & 1 == 1)
}

/// Sets of hosts have a bit for each.
struct Siege<'a, R> {
    plan: &'a Plan,
    rng: &'a mut R,
    away: u64,
    faults: Vec<(Micros, Fault)>,
}

impl<R: Rng> Siege<'_, R> {
    fn everyone(&self) -> u64 {
        (1 << self.plan.stakes.len()) - 1
    }

    fn reaches(&self, hosts: u64, percent: u64) -> bool {
        hosts_in(hosts).map(|host| self.plan.stakes[host]).sum::<Stake>() > self.plan.under(percent)
    }

    /// Hosts without whom the rest reach a threshold only with the liars, or only with them and the forgetful.
    fn draw_away(&mut self) -> u64 {
        let (liars, forgetful) = (mask(&self.plan.byzantine), mask(&self.plan.forgetful));
        let deciders = if liars == 0 || self.rng.random_ratio(1, 3) { liars | forgetful } else { liars };
        let percent = pick(self.rng, &[60, 60, 60, 60, 80]);
        let is_on_edge = |away: &u64| {
            let present = self.everyone() & !away;
            away & deciders == 0
                && self.reaches(present, percent)
                && !self.reaches(present & !deciders, percent)
        };
        let choices: Vec<_> = (0..self.everyone()).filter(is_on_edge).collect();
        choices.choose(self.rng).copied().unwrap_or(forgetful)
    }

    fn begin(&mut self, at: Micros, turns_at: Micros) {
        self.away = self.draw_away();
        // The away stay so to the end, or return at the turn.
        let back_at = pick(self.rng, &[turns_at, self.plan.heal_at]);
        match self.rng.random_range(0..5) {
            0 => {
                hosts_in(self.away).for_each(|host| self.faults.push((at, Fault::Pause(host, back_at - at))))
            }
            1 => hosts_in(self.away).for_each(|host| self.outage(host, at, back_at, None)),
            _ => self.partition(at),
        }
        self.draw_withholding(at);
    }

    /// Any of these, or several: the liars change their policy, all lose power, a disk is lost, the sides change.
    fn turn(&mut self, at: Micros) {
        match self.rng.random_range(0..4) {
            0 => {}
            1 => self.draw_withholding(at),
            _ => self.withhold(at, Withholding::EVERYTHING),
        }
        let (cut_at, forgetful) = (at + self.rng.random_range(0..400 * MS), mask(&self.plan.forgetful));
        let mishap = pick(self.rng, &[Mishap::Empty, Mishap::Empty, Mishap::Old, Mishap::Damaged]);
        let (struck, mishap) = match self.rng.random_range(0..6) {
            0 | 1 => (0, None),
            2 => (self.everyone(), None),
            3 => (self.everyone(), Some(mishap)),
            _ => (forgetful, Some(mishap)),
        };
        for host in hosts_in(struck) {
            let back_at = cut_at + self.rng.random_range(1..500 * MS);
            self.outage(host, cut_at, back_at, mishap.filter(|_| forgetful >> host & 1 == 1));
        }
        // Whoever is back on another disk may be back in another place.
        if mishap.is_some() && self.rng.random_ratio(3, 4) {
            self.away ^= forgetful;
            self.partition(cut_at);
        }
        if self.rng.random_ratio(1, 4) {
            self.withhold(self.plan.heal_at, Withholding::NOTHING);
        }
    }

    fn draw_withholding(&mut self, at: Micros) {
        let withholding = Withholding::draw(self.away, self.rng, &mut seed::rng(self.plan.seed, "words", at));
        self.withhold(at, withholding);
    }

    fn withhold(&mut self, at: Micros, withholding: Withholding) {
        self.faults.push((at, Fault::Withhold(Box::new(withholding))));
    }

    /// Cuts the away off from the other honest hosts. Liars are on both sides.
    fn partition(&mut self, at: Micros) {
        let present = self.everyone() & !self.away & !mask(&self.plan.byzantine);
        let cut = |host: HostId| match (self.away >> host & 1, present >> host & 1) {
            (1, _) => present,
            (_, 1) => self.away,
            _ => 0,
        };
        let cuts = hosts_in(self.everyone()).map(cut).collect();
        self.faults.push((at, Fault::Partition(cuts)));
    }

    fn outage(&mut self, host: HostId, at: Micros, back_at: Micros, mishap: Option<Mishap>) {
        let (crash, restart) = (Fault::Crash { host, after_commands: 0 }, Fault::Restart(host, mishap));
        self.faults.extend([(at, crash), (back_at, restart)]);
    }
}
