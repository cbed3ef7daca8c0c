//! Brief faults that fall at random.

use rand::Rng;
use tidewater_chain::{DEFAULT_BLOCK_LIMIT, ValidatorId};

use crate::disk::Mishap;
use crate::faults::Fault;
use crate::network::Weather;
use crate::plan::Plan;
use crate::{HostId, MS, Micros, SECOND, pick};

/// As many transfers as a real validator takes in, for a smaller pile would not slow even one that scans it all the time.
pub(super) fn draw_pile(plan: &Plan, rng: &mut impl Rng) -> (Micros, Fault) {
    let hosts = plan.stakes.len();
    let honest: Vec<_> =
        (0..hosts).filter(|&host| !plan.byzantine.contains(&(host as ValidatorId))).collect();
    let host = pick(rng, &honest);
    let transfers = 3 * DEFAULT_BLOCK_LIMIT;
    (rng.random_range(1500 * MS..2 * SECOND), Fault::Pile { host, spent_at: (host + 1) % hosts, transfers })
}

struct Script<'a, R> {
    plan: &'a Plan,
    rng: &'a mut R,
    hosts: usize,
    faults: Vec<(Micros, Fault)>,
}

/// Each seed turns on only some kinds of fault, for a mix of all would mostly keep the chain from moving at all.
pub(super) fn draw(plan: &Plan, rng: &mut impl Rng) -> Vec<(Micros, Fault)> {
    let mut script = Script { plan, rng, hosts: plan.hosts().len(), faults: Vec::new() };
    let has_twins = script.hosts > plan.stakes.len();
    script.repeat(65, 4, Script::weather);
    script.repeat(if has_twins { 90 } else { 45 }, 5, Script::partition);
    script.repeat(25, 3, Script::pause);
    script.repeat(25, 3, Script::slow);
    script.repeat(35, 4, Script::bounce);
    script.repeat(18, 2, Script::blackout);
    script.repeat(4, 1, Script::surge);
    for &id in &plan.forgetful {
        script.repeat(90, 2, |script, at| script.forget(at, id.into()));
    }
    for &id in &plan.doomed {
        let at = script.rng.random_range(0..plan.heal_at);
        script.faults.push((at, Fault::Crash { host: id.into(), after_commands: 0 }));
    }
    script.faults.sort_by_key(|(at, _)| *at);
    script.faults
}

impl<R: Rng> Script<'_, R> {
    fn repeat(&mut self, percent: u32, most: usize, add: impl Fn(&mut Self, Micros)) {
        if self.rng.random_ratio(percent, 100) {
            for _ in 0..self.rng.random_range(1..=most) {
                let at = self.rng.random_range(0..self.plan.heal_at);
                add(self, at);
            }
        }
    }

    fn host(&mut self) -> HostId {
        self.rng.random_range(0..self.hosts)
    }

    /// Some time after `at`, and not after the healing.
    fn after(&mut self, at: Micros) -> Micros {
        let longest = pick(self.rng, &[100 * MS, SECOND, 3 * SECOND, 3 * SECOND, self.plan.heal_at]);
        (at + self.rng.random_range(1..longest)).min(self.plan.heal_at)
    }

    fn weather(&mut self, at: Micros) {
        let choosy = self.rng.random();
        let weather = Weather {
            loss_percent: pick(self.rng, if choosy { &[0, 50, 90, 100, 100] } else { &[0, 2, 10, 30, 60] }),
            spared_kinds: if choosy { self.rng.random() } else { 0 },
            spared_hosts: if choosy && self.rng.random() { self.rng.random() } else { 0 },
            duplicate_percent: pick(self.rng, &[0, 0, 5, 20]),
            reorder_percent: pick(self.rng, &[0, 0, 5, 30, 100]),
            longest_delay: pick(self.rng, &[20, 200, 700, 3000]) * MS,
            slow_links_percent: pick(self.rng, &[0, 0, 30, 100]),
            censored: None,
        };
        self.faults.push((at, Fault::Weather(weather)));
    }

    fn partition(&mut self, at: Micros) {
        let all = (1 << self.hosts) - 1;
        let mut side =
            if self.rng.random_ratio(1, 3) { 1 << self.host() } else { self.rng.random::<u64>() & all };
        // Twins are dangerous when they are apart.
        for (second, &first) in self.plan.hosts().iter().enumerate().skip(self.plan.stakes.len()) {
            side = side & !(1 << second) | (!side >> first & 1) << second;
        }
        let kind = self.rng.random_range(0..5);
        let cut = |host: HostId| match (kind, side >> host & 1 == 1) {
            (0, _) => self.rng.random::<u64>() & self.rng.random::<u64>(),
            (1, false) | (2, true) => 0,
            (_, true) => all & !side,
            (_, false) => side,
        };
        let cuts = (0..self.hosts).map(cut).collect();
        let end = self.after(at);
        self.faults.extend([(at, Fault::Partition(cuts)), (end, Fault::Partition(vec![0; self.hosts]))]);
    }

    fn pause(&mut self, at: Micros) {
        let fault = Fault::Pause(self.host(), self.after(at) - at);
        self.faults.push((at, fault));
    }

    fn slow(&mut self, at: Micros) {
        let (host, delay, end) = (self.host(), pick(self.rng, &[30, 300, 1500]) * MS, self.after(at));
        self.faults.extend([(at, Fault::Slow(host, delay)), (end, Fault::Slow(host, 0))]);
    }

    fn outage(&mut self, at: Micros, host: HostId, after_commands: u32, mishap: Option<Mishap>) {
        self.faults.push((at, Fault::Crash { host, after_commands }));
        if !self.plan.doomed.iter().any(|&id| usize::from(id) == host) {
            let back = self.after(at);
            self.faults.push((back, Fault::Restart(host, mishap)));
        }
    }

    fn bounce(&mut self, at: Micros) {
        let (host, after_commands) = (self.host(), self.rng.random_range(0..40));
        self.outage(at, host, after_commands, None);
    }

    /// All lose power at once, or about half do. Either way the chain is likely to stall.
    fn blackout(&mut self, at: Micros) {
        let struck = if self.rng.random_ratio(2, 3) { u64::MAX } else { self.rng.random() };
        for host in (0..self.hosts).filter(|host| struck >> host & 1 == 1) {
            let forgets = self.plan.forgetful.iter().any(|&id| usize::from(id) == host);
            let mishap = self.mishap().filter(|_| forgets);
            self.outage(at, host, 0, mishap);
        }
    }

    fn mishap(&mut self) -> Option<Mishap> {
        [Mishap::Old, Mishap::Old, Mishap::Empty, Mishap::Damaged].get(self.rng.random_range(0..5)).copied()
    }

    fn forget(&mut self, at: Micros, host: HostId) {
        match self.mishap() {
            None => self.faults.push((at, Fault::Rot(host))),
            mishap => self.outage(at, host, 0, mishap),
        }
    }

    fn surge(&mut self, at: Micros) {
        let fault = Fault::Surge(self.host(), self.rng.random_range(200..900));
        self.faults.push((at, fault));
    }
}
