//! Liveness once the faults are over, promise 4, and bounded state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_chain::{
    Chain, Claim, Committee, Header, Height, Recovered, Slot, Stake, Timeline, ValidatorId, Vote, Window,
    epoch_of,
};
use tidewater_validator::{Phase, Validator};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::{Stop, Verdict, require};
use crate::plan::Plan;
use crate::{MS, Micros, SECOND};

/// Promise 4.
const SLOT_LIMIT: Micros = 2 * SECOND;

/// How long all must have been steady before there is no excuse for skipping an honest leader.
const SETTLING: Micros = 2 * SECOND;

/// A run goes on for at least this long once all is steady, and fails if it is not done this long after the healing.
const STEADY_RUN: Micros = 5 * SECOND;
const PATIENCE: Micros = 90 * SECOND;

/// How long a network that is only slow may keep blocks from becoming final, while timeouts grow.
const CRAWL_PATIENCE: Micros = 240 * SECOND;

/// The most entries that a validator may keep, and how many more for each slot that it has not yet settled.
const BASE_FOOTPRINT: usize = 200;
const FOOTPRINT_PER_SLOT: usize = 10;

/// A running honest validator.
struct Runner {
    /// As a member. A boundary does not break it.
    voting_since: Option<Micros>,
    epoch: u32,
    phase: Phase,
    /// Since when it has been caught up, and the slot that it then had to wait for before voting.
    caught_up_since: Option<Micros>,
    fence: Option<Slot>,
    height: Height,
    /// The last window that an earlier life had begun, or after a reboot had claimed. It may have signed slices, so this one must not.
    led: Option<Window>,
    /// The first slot that it has no certificate for, since when, and the later ones that it has.
    frontier: Slot,
    frontier_since: Micros,
    certified: BTreeSet<Slot>,
    /// When each slot became that first one, of those whose outcome it has yet to announce.
    undecided: BTreeMap<Slot, Micros>,
}

impl Runner {
    fn pass(&mut self, timeline: &Timeline, claim: Claim) {
        match claim {
            Claim::FastFinal(_) | Claim::Final(_) => {
                self.frontier = self.frontier.max(timeline.next(claim.slot()))
            }
            _ => drop(self.certified.insert(claim.slot())),
        }
        while self.certified.remove(&self.frontier) {
            self.frontier = timeline.next(self.frontier);
        }
    }
}

pub(super) struct Progress<'a> {
    plan: &'a Plan,
    chain: Arc<Chain>,
    /// The last epoch that has begun anywhere, and when.
    epoch: (u32, Micros),
    runners: BTreeMap<ValidatorId, Runner>,
    /// Since when the conditions of promise 4 have held. Those that do not vote yet count as crashed.
    steady_since: Option<Micros>,
    /// The slots in which honest validators have voted for different blocks.
    split: BTreeSet<Slot>,
    /// The stake that runs, but cannot be counted on for one first-round vote to all.
    unreliable: Stake,
    /// Since when all has been steady even if that counts as crashed. A split slot needs that (Example 44).
    cornerless_since: Option<Micros>,
    /// The last window that each validator has been seen to claim on its disk.
    claimed: BTreeMap<ValidatorId, Window>,
    height_at_healing: Height,
    /// When a block last became final for the first time.
    news_at: Micros,
    /// By epoch.
    highest_certified: BTreeMap<u64, Slot>,
    first_skip_at: BTreeMap<Window, Micros>,
    /// The windows that starved leaders have resigned, and whether they did so ahead of time.
    resigned: BTreeMap<Window, bool>,
    /// The last window that was lost by a late resignation.
    broken_off: Option<Window>,
}

impl<'a> Progress<'a> {
    pub(super) fn new(plan: &'a Plan, chain: Arc<Chain>) -> Self {
        let (runners, claimed, first_skip_at) = Default::default();
        Self {
            plan,
            chain,
            epoch: (0, 0),
            runners,
            steady_since: None,
            split: BTreeSet::new(),
            unreliable: 0,
            cornerless_since: None,
            claimed,
            height_at_healing: 0,
            news_at: 0,
            highest_certified: BTreeMap::new(),
            first_skip_at,
            resigned: BTreeMap::new(),
            broken_off: None,
        }
    }

    /// It is no excuse for a window that some had already voted to skip.
    pub(super) fn on_resigned(&mut self, now: Micros, slot: Slot, is_timely: bool) {
        let window = Window::of(slot);
        if self.first_skip_at.get(&window).is_none_or(|&at| at >= now) {
            self.resigned.entry(window).or_insert(is_timely);
        }
    }

    pub(super) fn on_start(&mut self, now: Micros, id: ValidatorId, tip: Slot, log: &Recovered) {
        let certified = BTreeSet::new();
        let mut runner = Runner {
            voting_since: None,
            epoch: epoch_of(tip) as u32,
            phase: Phase::CatchingUp,
            caught_up_since: None,
            fence: None,
            height: 0,
            led: log.signing.as_ref().map(|it| Window::of(it.led)).or(self.claimed.get(&id).copied()),
            frontier: self.chain.timeline().next(tip),
            frontier_since: now,
            certified,
            undecided: BTreeMap::new(),
        };
        log.certificates.iter().for_each(|certificate| runner.pass(self.chain.timeline(), certificate.claim));
        self.runners.insert(id, runner);
    }

    pub(super) fn on_leading(&mut self, id: ValidatorId, slot: Slot) {
        self.claimed.insert(id, Window::of(slot));
    }

    pub(super) fn on_fence(&mut self, id: ValidatorId, slot: Slot) {
        self.runners.entry(id).and_modify(|runner| runner.fence = Some(slot));
    }

    pub(super) fn on_crash(&mut self, id: ValidatorId) {
        self.runners.remove(&id);
    }

    pub(super) fn on_phase(&mut self, now: Micros, id: ValidatorId, phase: Phase) {
        self.enter(now, id, phase, None);
    }

    /// The committee of the last epoch that has begun anywhere.
    pub(super) fn committee(&self) -> &Committee {
        &self.chain.epoch(self.epoch.0.into()).unwrap_or(self.chain.latest_epoch()).committee
    }

    fn enter(&mut self, now: Micros, id: ValidatorId, phase: Phase, voting_since: Option<Micros>) {
        if let Some(runner) = self.runners.get_mut(&id) {
            let is_member = self.chain.epoch(runner.epoch.into()).is_some_and(|it| it.committee.contains(id));
            runner.phase = phase;
            runner.voting_since = (phase == Phase::Voting && is_member).then(|| voting_since.unwrap_or(now));
            runner.caught_up_since =
                (phase != Phase::CatchingUp).then(|| runner.caught_up_since.unwrap_or(now));
        }
        self.survey(now);
    }

    pub(super) fn on_activated(&mut self, now: Micros, id: ValidatorId, epoch: u32) -> Verdict {
        self.check_slot_time(now, id)?;
        let Some(runner) = self.runners.get_mut(&id) else { return Ok(()) };
        let (phase, first_slot) = (runner.phase, u64::from(epoch) * tidewater_chain::SLOTS_PER_EPOCH + 1);
        (runner.epoch, runner.frontier, runner.frontier_since) =
            (epoch, runner.frontier.max(first_slot), now);
        (runner.undecided, runner.caught_up_since) = Default::default();
        while runner.certified.remove(&runner.frontier) {
            runner.frontier += 1;
        }
        let voting_since = runner.voting_since;
        self.epoch = if epoch > self.epoch.0 { (epoch, now) } else { self.epoch };
        self.enter(now, id, phase, voting_since);
        Ok(())
    }

    fn survey(&mut self, now: Micros) {
        // A newcomer that is ready has no excuse for being slow to cross.
        let voting =
            self.runners.iter().filter(|(_, it)| it.phase == Phase::Voting && it.epoch + 1 >= self.epoch.0);
        let (committee, present) = (self.committee(), voting.map(|(id, _)| id).chain(&self.plan.byzantine));
        let total = committee.total();
        let absent = total - present.map(|&id| committee.stake(id)).sum::<Stake>();
        let holds = |absent| now >= self.plan.heal_at && absent <= self.plan.most_absent_of(total);
        self.steady_since = holds(absent).then(|| self.steady_since.unwrap_or(now));
        let is_cornerless = holds(absent) && absent + self.unreliable <= total / 5;
        self.cornerless_since = is_cornerless.then(|| self.cornerless_since.unwrap_or(now));
    }

    /// Since when all has been steady, with `id` voting.
    pub(super) fn steady_for(&self, id: ValidatorId) -> Micros {
        let voting_since = self.runners.get(&id).and_then(|runner| runner.voting_since);
        self.steady_since.zip(voting_since).map_or(Micros::MAX, |(steady, voting)| steady.max(voting))
    }

    /// Since when `id` has been owed its turn in `slot`. One that waits for its fence has had time to say that it will
    /// be back, and to claim its window.
    fn owed_since(&self, id: ValidatorId, slot: Slot) -> Micros {
        let fenced = self.runners.get(&id).filter(|runner| {
            runner.fence.is_some_and(|fence| slot >= fence && epoch_of(slot) == epoch_of(fence))
        });
        match self.steady_since.zip(fenced.and_then(|runner| runner.caught_up_since)) {
            Some((steady, caught_up)) => steady.max(caught_up),
            None => self.steady_for(id),
        }
    }

    pub(super) fn on_vote(&mut self, now: Micros, vote: Vote) {
        if let Vote::Skip(slot) = vote {
            self.first_skip_at.entry(Window::of(slot)).or_insert(now);
        }
    }

    pub(super) fn on_split(&mut self, slot: Slot) {
        self.split.insert(slot);
    }

    pub(super) fn on_certified(&mut self, now: Micros, id: ValidatorId, claim: Claim) -> Verdict {
        self.check_slot_time(now, id)?;
        let highest = self.highest_certified.entry(epoch_of(claim.slot())).or_default();
        *highest = claim.slot().max(*highest);
        if let Some(runner) = self.runners.get_mut(&id) {
            let before = runner.frontier;
            runner.pass(self.chain.timeline(), claim);
            runner.frontier_since = if runner.frontier > before { now } else { runner.frontier_since };
            runner.undecided.entry(runner.frontier).or_insert(now);
        }
        Ok(())
    }

    /// The first slot for which `id` has no certificate, and since when that is the first.
    #[cfg(test)]
    pub(super) fn frontier(&self, id: ValidatorId) -> (Slot, Micros) {
        (self.runners[&id].frontier, self.runners[&id].frontier_since)
    }

    fn check_slot_time(&self, now: Micros, id: ValidatorId) -> Verdict {
        let Runner { frontier, frontier_since, .. } = self.runners[&id];
        let mut since = self.steady_for(id).max(frontier_since);
        if self.split.contains(&frontier) {
            since = since.max(self.cornerless_since.unwrap_or(Micros::MAX));
        }
        let waited = now.saturating_sub(since);
        require!(
            waited <= SLOT_LIMIT + self.plan.disk_allowance(),
            "two seconds",
            "{id} has waited {} ms for slot {frontier}",
            waited / MS
        );
        Ok(())
    }

    /// A slot has its outcome only with the next final block, which each leader who lies or does not vote can put off.
    fn check_outcome_time(&self, now: Micros, id: ValidatorId) -> Verdict {
        let Runner { frontier, undecided, .. } = &self.runners[&id];
        let settled_at = self.steady_for(id).saturating_add(SETTLING + self.plan.disk_allowance());
        let Some((&slot, &since)) = undecided.iter().find(|(_, since)| **since >= settled_at) else {
            return Ok(());
        };
        let is_idle = |window: &Window| {
            let first = window.first();
            let leader = self.chain.leader(first);
            self.owed_since(leader, first) > since || self.runners[&leader].led == Some(*window)
        };
        let next = |window: &Window| Some(Window::of(self.chain.timeline().next(window.last())));
        let windows = std::iter::successors(Some(Window::of(slot)), next);
        let idle = windows.take_while(|&it| it <= Window::of(*frontier)).filter(is_idle).count() as Micros;
        let (waited, limit) = (now - since, (1 + idle) * (SLOT_LIMIT + 2 * self.plan.disk_allowance()));
        require!(
            waited <= limit || self.split.range(slot..).next().is_some(),
            "two seconds",
            "{id} has waited {} ms for the outcome of slot {slot}, behind {idle} idle windows",
            waited / MS
        );
        Ok(())
    }

    pub(super) fn on_final(
        &mut self,
        now: Micros,
        id: ValidatorId,
        header: &Header,
        is_news: bool,
    ) -> Verdict {
        self.on_certified(now, id, Claim::Final(header.slot))?;
        self.check_outcome_time(now, id)?;
        self.runners.entry(id).and_modify(|runner| {
            runner.height = header.height;
            runner.undecided = runner.undecided.split_off(&(header.slot + 1));
        });
        self.news_at = if is_news { now } else { self.news_at };
        if now <= self.plan.heal_at {
            self.height_at_healing = self.height_at_healing.max(header.height);
        }
        for slot in header.skipped_slots().filter(|_| is_news) {
            let leader = self.chain.leader(slot);
            let doubted_at = self.first_skip_at.get(&Window::of(slot)).copied().unwrap_or(now);
            // Nobody prepares for a window beyond those that may be skipped ahead, so its words wait for a sync.
            let is_sudden = Window::of(slot) > Window::of(header.parent.slot).plus(SKIP_AHEAD_WINDOWS);
            let excused = (is_sudden && self.plan.disk_allowance() > 0)
                || doubted_at
                    <= self.owed_since(leader, slot).saturating_add(SETTLING + self.plan.disk_allowance())
                || self.resigned.get(&Window::of(slot)) == Some(&true)
                || self.runners.get(&leader).is_some_and(|it| it.led == Some(Window::of(slot)));
            if !excused {
                self.on_lost(slot, doubted_at)?;
            }
        }
        Ok(())
    }

    /// Only a starved leader may lose a slot, by resigning in its turn, and not just after another has: promise B14.
    fn on_lost(&mut self, slot: Slot, doubted_at: Micros) -> Verdict {
        let (window, leader, ms) = (Window::of(slot), self.chain.leader(slot), doubted_at / MS);
        let has_resigned = self.resigned.contains_key(&window);
        require!(has_resigned, "honest leaders", "slot {slot} of {leader} is skipped, from {ms} ms on");
        let is_second = self
            .broken_off
            .replace(window)
            .is_some_and(|it| it.plus(1) == window && self.chain.leader(it.first()) != leader);
        require!(!is_second, "two leaders in a row", "{leader} too resigns late, slot {slot} at {ms} ms");
        Ok(())
    }

    pub(super) fn check_bounded(&self, validator: &Validator) -> Verdict {
        let (timeline, epoch) = (self.chain.timeline(), epoch_of(validator.first_slot()));
        let highest = self.highest_certified.values().max().copied().unwrap_or(0);
        // The timeline leaves out the slots of suffix blocks, which are open for one who has not heard of the end.
        let suffix = self.highest_certified.get(&epoch).zip(timeline.end_of(epoch));
        let suffix = suffix.map_or(0, |(last, end)| last.saturating_sub(end));
        let unsettled = (timeline.distance(validator.ledger().tip().slot, highest) + suffix) as usize;
        let (id, footprint) = (validator.id(), validator.footprint());
        let bounded = footprint <= BASE_FOOTPRINT + FOOTPRINT_PER_SLOT * unsettled;
        require!(bounded, "bounded state", "{id} keeps {footprint} entries for {unsettled} unsettled slots");
        Ok(())
    }

    /// Says whether the chain has come back in full. `owed` is something else that is still outstanding.
    pub(super) fn review(&mut self, now: Micros, unreliable: Stake, owed: Option<String>) -> Verdict<bool> {
        self.unreliable = unreliable;
        self.survey(now);
        self.runners.keys().try_for_each(|&id| self.check_slot_time(now, id))?;
        self.runners.keys().try_for_each(|&id| self.check_outcome_time(now, id))?;
        if now < self.plan.heal_at {
            let moves = !self.plan.is_crawl || now < self.news_at + CRAWL_PATIENCE;
            require!(moves, "live while slow", "nothing is final since {} ms", self.news_at / MS);
            return Ok(false);
        }
        let mut members = self.runners.iter().filter(|(id, _)| self.plan.stake_of([*id]) > 0);
        let lagging = members.find_map(|(id, runner)| match runner.voting_since {
            _ if runner.epoch < self.plan.last_epoch() => {
                Some(format!("{id} is still in epoch {}", runner.epoch))
            }
            None => Some(format!("{id} does not vote")),
            Some(_) if runner.height < self.height_at_healing + 4 => {
                Some(format!("{id} finalizes nothing new"))
            }
            Some(_) => None,
        });
        let unsteady = self.steady_since.is_none().then(|| "too much stake does not vote".to_owned());
        // If the last committee is wholly new, none of it may be running yet.
        let unbegun =
            (self.epoch.0 < self.plan.last_epoch()).then(|| format!("epoch {} does not end", self.epoch.0));
        let Some(missing) = lagging.or(owed).or(unsteady).or(unbegun) else {
            // So that as many blocks are owed a one-round certificate by the end, however long votes may wait.
            let length = STEADY_RUN + self.plan.longest_vote_wait();
            return Ok(self.steady_since.is_some_and(|since| now >= since.max(self.epoch.1) + length));
        };
        let is_cornered = self.cornerless_since.is_none()
            && self.runners.values().all(|runner| self.split.contains(&runner.frontier));
        let deadline = self.plan.heal_at.max(self.epoch.1) + PATIENCE;
        if is_cornered && now >= deadline {
            return Err(Stop::SplitForGood);
        }
        require!(now < deadline, "live once healed", "{missing}");
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::BlockId;

    use super::*;
    use crate::cluster::Cluster;

    #[test]
    fn a_late_resignation_may_cost_a_window_but_not_that_of_a_second_leader_in_a_row() {
        let plan = Plan::calm(0, vec![1; 5]);
        let chain = Cluster::new(&plan).chain;
        let leader = |window| chain.leader(Window(window).first());
        let first = (1..).find(|&it| leader(it) != leader(it + 1)).unwrap();
        let verdict = |resignations: [Option<bool>; 2]| {
            let mut progress = Progress::new(&plan, chain.clone());
            for id in 0..5 {
                progress.on_start(0, id, 0, &Recovered::default());
                progress.on_phase(plan.heal_at, id, Phase::Voting);
            }
            let now = plan.heal_at + SETTLING + 1;
            for (window, is_timely) in (first..).zip(resignations) {
                is_timely.inspect(|&it| progress.on_resigned(now, Window(window).first(), it));
            }
            let parent = BlockId { slot: Window(first).first() - 1, ..chain.genesis_block() };
            let header = Header { slot: Window(first + 2).first(), parent, ..Header::GENESIS };
            progress.runners.values_mut().for_each(|it| it.frontier_since = now);
            match progress.on_final(now, 0, &header, true) {
                Err(Stop::Violation(check, _)) => check,
                _ => "",
            }
        };
        assert_eq!(verdict([Some(true), Some(true)]), "");
        assert_eq!(verdict([Some(true), Some(false)]), "");
        assert_eq!(verdict([Some(false), Some(false)]), "two leaders in a row");
        assert_eq!(verdict([Some(true), None]), "honest leaders");
    }
}
