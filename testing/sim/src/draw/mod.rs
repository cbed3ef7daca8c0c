//! From a seed to its plan. Most seeds have brief faults that fall at random, and the others are of a few aimed kinds.

mod epochs;
mod faults;
mod haunting;
mod join;
mod restore;
mod schism;
mod siege;
mod upheaval;

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{DEFAULT_REPLAY_WINDOW, Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::{seed, stake};

use crate::cluster::POOR_BALANCE;
use crate::faults::Fault;
use crate::money::MoneyPlan;
use crate::network::Weather;
use crate::plan::{Blunder, MAX_VALIDATORS, Plan};
use crate::source::{Source, Trick};
use crate::succession::Step;
use crate::wall_clocks::{DAY_MS, Jump, LAUNCH_MS, WallClocks};
use crate::{MS, SECOND, pick};

/// Clusters this small never use the usual number of vote collectors. Some seeds, and all from here on, have so few that
/// they do, and so few that often all of them are dead or lying.
pub(crate) const FIRST_SEED_WITH_COLLECTORS: u64 = 1_000_000;

/// One seed in twenty is a [`siege`], and all of these are.
pub(crate) const SIEGE_SEEDS: Range<u64> = 900_000..FIRST_SEED_WITH_COLLECTORS;

/// In one seed in two hundred a client piles up transfers that cannot be paid, and in all of these.
const PILE_SEEDS: Range<u64> = 890_000..SIEGE_SEEDS.start;

/// One seed in eight is a [`schism`], and all of these are.
pub(crate) const SCHISM_SEEDS: Range<u64> = 880_000..PILE_SEEDS.start;

/// One in twenty of the other seeds has a [`restore`], and all of these have.
pub(crate) const RESTORE_SEEDS: Range<u64> = 870_000..SCHISM_SEEDS.start;

/// In one seed in sixteen all disks are slow, and in all of these.
const SLOW_DISK_SEEDS: Range<u64> = 860_000..RESTORE_SEEDS.start;

/// One seed in four hundred is a crawl, and all of these are.
const CRAWL_SEEDS: Range<u64> = 850_000..SLOW_DISK_SEEDS.start;

/// In one in ten of the ordinary seeds a validator [joins](join) from a snapshot, and in all of these.
pub(crate) const JOIN_SEEDS: Range<u64> = 800_000..810_000;

/// One seed in four has a follower, and all of these have.
pub(crate) const FOLLOWER_SEEDS: Range<u64> = JOIN_SEEDS.end..820_000;

/// Half of all other seeds are of protocol 2. These keep protocol 1, and so the leaders with which they catch planted bugs.
const AIMED_SEEDS: Range<u64> = JOIN_SEEDS.start..SIEGE_SEEDS.end;

/// In all of these, and in no others, clients ask each validator for two read barriers a second.
pub(crate) const BARRIER_SEEDS: Range<u64> = 840_000..CRAWL_SEEDS.start;

/// In all of these, and in no others, the liars [mangle](Lie::Mangle). Their other faults are drawn as usual.
pub(crate) const MANGLE_SEEDS: Range<u64> = 2_000_000..3_000_000;

/// In all of these the committee changes. See [`epochs`].
pub(crate) const EPOCH_SEEDS: Range<u64> = 3_000_000..4_000_000;

/// In all of these, and in no others, there are fees, a cap on accounts and perhaps an issuer. In half, those change.
pub(crate) const MONEY_SEEDS: Range<u64> = 7_000_000..8_000_000;

/// In all of these the committee changes too, in an [`upheaval`].
pub(crate) const UPHEAVAL_SEEDS: Range<u64> = 8_000_000..9_000_000;

/// In all of these, and in no others, retired keys come back to mislead a sleeper. See [`haunting`].
pub(crate) const HAUNTED_SEEDS: Range<u64> = 9_000_000..10_000_000;

/// As [`MANGLE_SEEDS`], but the liars [shirk](Lie::Shirk).
const SHIRK_SEEDS: Range<u64> = 57_000_000..58_000_000;

/// As [`MONEY_SEEDS`] on protocol 3, or with an upgrade to it. In these alone there is a guardian, and transfers have nonces.
pub(crate) const GUARDIAN_SEEDS: Range<u64> = 78_000_000..79_000_000;

/// As [`EPOCH_SEEDS`], but operators give their validators intents. In a quarter, the first change is the upgrade to protocol 3.
pub(crate) const INTENT_SEEDS: Range<u64> = 79_000_000..80_000_000;

/// In all of these, and in no others, validators turn starved and recover. Their other faults are drawn as usual.
pub(crate) const STARVING_SEEDS: Range<u64> = 72_000_000..73_000_000;

/// Each of these has the plan of the seed that is this range's start lower, on protocol 3. If its committee changes, half
/// begin on that seed's protocol, and upgrade.
pub(crate) const PROTOCOL_3_SEEDS: Range<u64> = 3_000_000_000..4_000_000_000;

/// Each of these has the plan of the seed that is this range's start lower, on protocol 3 and with slots of 200 ms. If its
/// committee changes, so does the slot's time, and half begin with the usual one.
const SLOT_SEEDS: Range<u64> = PROTOCOL_3_SEEDS.end..5_000_000_000;

impl Plan {
    /// Each choice has a random stream of its own, so that a new one leaves the plans of most seeds as they were.
    pub(crate) fn draw(seed: u64) -> Self {
        if SLOT_SEEDS.contains(&seed) {
            return Self::draw_with_other_slots(seed);
        } else if PROTOCOL_3_SEEDS.contains(&seed) {
            return Self::draw_for_protocol_3(seed);
        } else if MANGLE_SEEDS.contains(&seed) {
            return Self::draw_with_lie(seed, Lie::Mangle);
        } else if SHIRK_SEEDS.contains(&seed) {
            return Self::draw_with_lie(seed, Lie::Shirk);
        } else if STARVING_SEEDS.contains(&seed) {
            return Self { is_starving: true, ..Self::draw_for_protocol_1(seed) };
        } else if MONEY_SEEDS.contains(&seed) {
            return Self::draw_with_money(seed);
        } else if GUARDIAN_SEEDS.contains(&seed) {
            let mut plan = Self::draw_for_protocol_3(
                PROTOCOL_3_SEEDS.start + MONEY_SEEDS.start + seed - GUARDIAN_SEEDS.start,
            );
            plan.money.has_guardian = true;
            return Self { seed, ..plan };
        } else if EPOCH_SEEDS.contains(&seed) {
            return epochs::draw(seed, &mut seed::rng(seed, "epochs", 0));
        } else if INTENT_SEEDS.contains(&seed) {
            return epochs::draw_with_intents(seed, &mut seed::rng(seed, "intents", 0));
        } else if HAUNTED_SEEDS.contains(&seed) {
            return haunting::draw(seed, &mut seed::rng(seed, "haunting", 0));
        } else if UPHEAVAL_SEEDS.contains(&seed) {
            return upheaval::draw(seed, &mut seed::rng(seed, "upheaval", 0));
        }
        let mut plan = Self::draw_for_protocol_1(seed);
        let rng = &mut seed::rng(seed, "protocol", 0);
        if rng.random_ratio(1, 2) && !AIMED_SEEDS.contains(&seed) {
            let late_ms = plan.wall_clocks.late_launch_ms;
            plan.protocol = 2;
            plan.wall_clocks.late_launch_ms = pick(rng, &[late_ms, late_ms, LAUNCH_MS as i64, -DAY_MS]);
        }
        // With the quarter that has been drawn already, that makes half.
        let rng = &mut seed::rng(seed, "large committee", 1);
        if rng.random_ratio(1, 3) && !AIMED_SEEDS.contains(&seed) {
            plan.draw_large_committee(rng);
        }
        plan
    }

    fn draw_for_protocol_3(seed: u64) -> Self {
        let plan = Self::draw(seed - PROTOCOL_3_SEEDS.start);
        let upgrades = plan.succession.is_some() && seed::rng(seed, "protocol", 0).random();
        Self { seed, protocol: if upgrades { plan.protocol } else { 3 }, upgrades_to: 3, ..plan }
    }

    fn draw_with_other_slots(seed: u64) -> Self {
        let mut plan = Self { seed, protocol: 3, upgrades_to: 3, ..Self::draw(seed - SLOT_SEEDS.start) };
        let rng = &mut seed::rng(seed, "slots", 0);
        if plan.succession.is_none() || rng.random() {
            (plan.slot_ms, plan.replay_window) = (200, 2 * plan.replay_window);
        }
        let mut slot_ms = plan.slot_ms;
        for steps in plan.succession.iter_mut().flat_map(|it| &mut it.changes) {
            slot_ms = pick(
                rng,
                &Vec::from_iter([100, 200, 200, 300, 400, 400].into_iter().filter(|&it| it != slot_ms)),
            );
            steps.push(Step::SlotMs(slot_ms));
        }
        plan
    }

    /// All but the protocol. A test that pins a seed keeps its leaders so.
    pub(crate) fn draw_for_protocol_1(seed: u64) -> Self {
        let mut plan = Self::draw_ordinary(seed);
        let rng = &mut seed::rng(seed, "siege", 0);
        let schism_rng = &mut seed::rng(seed, "schism", 0);
        let restore_rng = &mut seed::rng(seed, "restore", 0);
        let join_rng = &mut seed::rng(seed, "join", 0);
        if JOIN_SEEDS.contains(&seed) {
            plan = join::draw(plan, join_rng);
        } else if RESTORE_SEEDS.contains(&seed) {
            plan = restore::draw(plan, restore_rng);
        } else if (rng.random_ratio(1, 20) && !SCHISM_SEEDS.contains(&seed)) || SIEGE_SEEDS.contains(&seed) {
            plan = siege::draw(plan, rng);
        } else if schism_rng.random_ratio(1, 8) || SCHISM_SEEDS.contains(&seed) {
            plan = schism::draw(plan, schism_rng);
        } else if restore_rng.random_ratio(1, 20) {
            plan = restore::draw(plan, restore_rng);
        } else if join_rng.random_ratio(1, 10) {
            plan = join::draw(plan, join_rng);
        }
        let rng = &mut seed::rng(seed, "crawl", 0);
        if (rng.random_ratio(1, 400) && !(CRAWL_SEEDS.start..SIEGE_SEEDS.end).contains(&seed))
            || CRAWL_SEEDS.contains(&seed)
        {
            plan = Self::draw_ordinary(seed).into_crawl(rng);
        }
        let rng = &mut seed::rng(seed, "large committee", 0);
        if rng.random_ratio(1, 4) {
            plan.draw_large_committee(rng);
        } else if rng.random_ratio(1, 8)
            || ((plan.is_siege || plan.is_schism || plan.has_backup()) && seed >= FIRST_SEED_WITH_COLLECTORS)
        {
            plan.draw_collectors(rng);
        }
        plan.most_spare_blocks = Some(pick(&mut seed::rng(seed, "retention", 0), &[0, 0, 3, 8]));
        let rng = &mut seed::rng(seed, "anchors", 0);
        plan.reboot_percent = pick(rng, &[0, 0, 50, 100]);
        // Only so is every promise still owed.
        if plan.stake_of(plan.byzantine.iter().chain(&plan.forgetful)) <= plan.under(20) {
            plan.blunder = pick(rng, &[None, Some(Blunder::FalseConfirm), Some(Blunder::RolledBackAnchor)]);
        }
        plan.commit_time = pick(&mut seed::rng(seed, "commit time", 0), &[0, 50, 250, 1_000]);
        let rng = &mut seed::rng(seed, "slow disks", 0);
        if rng.random_ratio(1, 16) || SLOW_DISK_SEEDS.contains(&seed) {
            plan.sync_time = pick(rng, &[100, 300, 500, 900]) * MS;
        }
        let rng = &mut seed::rng(seed, "pile", 0);
        if (rng.random_ratio(1, 200) || PILE_SEEDS.contains(&seed)) && !plan.real_signatures {
            plan.faults.push(faults::draw_pile(&plan, rng));
        }
        // A pile that expired at once would cost nothing.
        if !plan.has_pile() {
            let windows = [4, 5, 8, 8, 16, 32, DEFAULT_REPLAY_WINDOW, DEFAULT_REPLAY_WINDOW];
            // Snapshots come every half window.
            let windows = if plan.is_join { &[8, 16, 16, 24][..] } else { &windows };
            plan.replay_window = pick(&mut seed::rng(seed, "replay window", 0), windows);
        }
        plan.wall_clocks = draw_clocks(&plan, &mut seed::rng(seed, "wall clocks", 0));
        let rng = &mut seed::rng(seed, "sources", 0);
        if rng.random_ratio(1, 4) || FOLLOWER_SEEDS.contains(&seed) {
            plan.sources = draw_sources(&plan, rng);
        }
        plan.has_barriers = BARRIER_SEEDS.contains(&seed);
        if plan.has_barriers && !plan.is_schism && seed::rng(seed, "barriers", 0).random() {
            plan.lie = plan.lie.and(Some(Lie::FalseWelcome));
        }
        plan
    }

    /// The plan of some other seed that has liars. Joins and long stalls reach the most handlers, so many are of those.
    fn draw_with_lie(seed: u64, lie: Lie) -> Self {
        let rng = &mut seed::rng(seed, "mangle", 0);
        let others = match rng.random_range(0..100) {
            0 => CRAWL_SEEDS,
            1..15 => SIEGE_SEEDS,
            15..45 => JOIN_SEEDS,
            _ => 0..JOIN_SEEDS.start,
        };
        let suits = |it: &Self| it.lie.is_some() && !it.has_pile();
        let mut plans = std::iter::repeat_with(|| Self::draw(rng.random_range(others.clone())));
        Self { seed, lie: Some(lie), ..plans.find(suits).expect("there is no end to them") }
    }

    /// The plan of some other seed, with rules of money.
    fn draw_with_money(seed: u64) -> Self {
        let rng = &mut seed::rng(seed, "money", 0);
        let others = &[EPOCH_SEEDS, JOIN_SEEDS, EPOCH_SEEDS, FOLLOWER_SEEDS][rng.random_range(0..4)];
        let mut plans = std::iter::repeat_with(|| Self::draw(rng.random_range(others.clone())));
        let plan = plans.find(|it| !it.has_pile()).expect("there is no end to them");
        Self { seed, protocol: 2, money: MoneyPlan::draw(rng), ..plan }
    }

    /// Any cluster, with brief faults that fall at random.
    pub(crate) fn draw_ordinary(seed: u64) -> Self {
        let rng = &mut seed::rng(seed, "plan", 0);
        let mut plan = Self::calm(seed, draw_stakes(rng));
        plan.relay_cap_percent = rng.random_ratio(1, 5).then_some(150);
        plan.least_balance = pick(&mut seed::rng(seed, "least balance", 0), &[1, 4, 10, POOR_BALANCE]);
        plan.tuning.skip_ahead = rng.random_ratio(9, 10);
        plan.tuning.skip_on_equivocation = rng.random_ratio(2, 3);
        plan.tuning.slice_pieces = pick(rng, &[32, 128]);
        plan.real_signatures = rng.random_ratio(1, 1000);
        plan.real_decoding = rng.random_ratio(1, 100);
        plan.diameter = pick(rng, &[1, 20, 80, 150, 150]) * MS;
        plan.transfers_per_s = pick(rng, &[0, 2, 4, 10]);
        // A few runs outlast the longest replay window, and leave validators hundreds of blocks behind.
        let longest = if rng.random_ratio(1, 50) { 200 } else { pick(rng, &[8, 8, 14, 14, 30]) } * SECOND;
        plan.heal_at = rng.random_range(3 * SECOND..longest);
        plan.cast_roles(rng);
        plan.faults = faults::draw(&plan, rng);
        if seed >= FIRST_SEED_WITH_COLLECTORS {
            plan.draw_collectors(rng);
        }
        plan
    }

    fn into_crawl(self, rng: &mut impl Rng) -> Self {
        let longest_delay = pick(rng, &[2, 3, 5]) * SECOND;
        let weather = Weather { slow_links_percent: 100, longest_delay, ..Weather::default() };
        Self {
            faults: vec![(2 * SECOND, Fault::Weather(weather))],
            heal_at: rng.random_range(260 * SECOND..320 * SECOND),
            doomed: Vec::new(),
            // These cost too much over minutes.
            real_signatures: false,
            real_decoding: false,
            is_crawl: true,
            ..self
        }
    }

    fn draw_collectors(&mut self, rng: &mut impl Rng) {
        self.tuning.vote_collectors = rng.random_range(1..=((self.stakes.len() as u16 - 1) / 2).max(1));
    }

    /// Has these few validators send as 1,200 do.
    fn draw_large_committee(&mut self, rng: &mut impl Rng) {
        self.tuning.longest_short_fan_out = 0;
        self.draw_collectors(rng);
    }

    fn cast_roles(&mut self, rng: &mut impl Rng) {
        let mut free: Vec<_> = (0..self.stakes.len() as ValidatorId).collect();
        free.shuffle(rng);
        if rng.random_ratio(2, 3) {
            self.byzantine = self.take(&mut free, self.under(20));
        }
        if !self.byzantine.is_empty() && rng.random_ratio(7, 8) {
            let mixes = [Lie::Mix, Lie::Mix, Lie::Equivocating, Lie::Withholding, Lie::Fork, Lie::Example44];
            let choices = if rng.random() { &mixes } else { Lie::drawn() };
            self.lie = Some(pick(rng, choices));
        }
        let mut room = self.most_absent();
        if rng.random() {
            self.forgetful = self.take(&mut free, pick(rng, &[room, room / 2]));
            room -= self.stake_of(&self.forgetful);
        }
        if rng.random_ratio(2, 5) {
            self.doomed = self.take(&mut free, room);
        }
    }

    fn take(&self, free: &mut Vec<ValidatorId>, mut room: Stake) -> Vec<ValidatorId> {
        let fits = |id: &mut ValidatorId| {
            room.checked_sub(self.stakes[usize::from(*id)]).inspect(|&left| room = left).is_some()
        };
        free.extract_if(.., fits).collect()
    }
}

/// Mostly percentages, so that sums often land exactly on a threshold.
fn draw_stakes(rng: &mut impl Rng) -> Vec<Stake> {
    let count = match rng.random_range(0..100) {
        0 => rng.random_range(1..=3),
        1 => rng.random_range(11..=MAX_VALIDATORS),
        2..30 => rng.random_range(7..=10),
        _ => rng.random_range(4..=6),
    };
    let weights: Vec<f64> = (0..count).map(|_| rng.random_range(1.0..5.0)).collect();
    match rng.random_range(0..8) {
        0 => vec![1; count],
        1 => stake::zipf(1_000_000, count as u64, 1.0),
        2..5 if count >= 4 => [vec![19, 20], stake::apportion(61, &weights[2..])].concat(),
        _ => stake::apportion(100, &weights),
    }
}

/// A follower is safe whatever its sources do, so any number of them may lie, with or without stake.
fn draw_sources(plan: &Plan, rng: &mut impl Rng) -> Vec<Source> {
    let mut hosts = Vec::from_iter(0..plan.stakes.len());
    hosts.shuffle(rng);
    hosts.truncate(rng.random_range(1..=6));
    let lying_percent = pick(rng, &[0, 25, 25, 50, 90]);
    let source = |host| {
        let lies = plan.byzantine.contains(&(host as ValidatorId)) || rng.random_ratio(lying_percent, 100);
        Source { host, trick: lies.then(|| pick(rng, &Trick::ALL)) }
    };
    hosts.into_iter().map(source).collect()
}

/// In half the seeds, a few of the clocks or all are wrong, and jump.
fn draw_clocks(plan: &Plan, rng: &mut impl Rng) -> WallClocks {
    let errors = [300, 5_000, DAY_MS, 365 * DAY_MS, i64::MAX];
    let (wrong_percent, mut jumps) = (pick(rng, &[0, 0, 0, 15, 50, 100]), Vec::new());
    for host in 0..plan.hosts().len() {
        let count = if rng.random_ratio(wrong_percent, 100) { rng.random_range(1..=4) } else { 0 };
        for jump in 0..count {
            let at = if jump == 0 { 0 } else { rng.random_range(0..2 * plan.heal_at) };
            jumps.push(Jump { at, host, ahead_ms: pick(rng, &errors) * pick(rng, &[-1, 1]) });
        }
    }
    jumps.sort_by_key(|jump| jump.at);
    WallClocks { late_launch_ms: pick(rng, &[0, 0, 3_000, DAY_MS]), jumps }
}
