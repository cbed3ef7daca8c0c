//! What a seed stands for: a cluster, its liars, its load and its faults.
//!
//! Faults come until the time of healing, and may be anything. What lasts beyond it stays within the conditions of the
//! promises, so that every seed must be safe throughout and live in the end.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_archive::DEFAULT_RETAINED_BLOCKS;
use tidewater_chain::{DEFAULT_REPLAY_WINDOW, Height, Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::{seed, stake};
use tidewater_validator::Tuning;

use super::cluster::POOR_BALANCE;
use super::faults::{self, Fault};
use super::network::Weather;
use super::wall_clocks::WallClocks;
use super::{MS, Micros, SECOND, join, restore, schism, siege};

pub(super) const MAX_VALIDATORS: usize = 24;

/// Clusters this small never use the usual number of vote collectors. Some seeds, and all from here on, have so few that
/// they do, and so few that often all of them are dead or lying.
pub(super) const FIRST_SEED_WITH_COLLECTORS: u64 = 1_000_000;

/// One seed in twenty is a [`siege`], and all of these are.
pub(super) const SIEGE_SEEDS: Range<u64> = 900_000..FIRST_SEED_WITH_COLLECTORS;

/// In one seed in two hundred a client piles up transfers that cannot be paid, and in all of these.
const PILE_SEEDS: Range<u64> = 890_000..SIEGE_SEEDS.start;

/// One seed in eight is a [`schism`], and all of these are.
pub(super) const SCHISM_SEEDS: Range<u64> = 880_000..PILE_SEEDS.start;

/// One in twenty of the other seeds has a [`restore`], and all of these have.
pub(super) const RESTORE_SEEDS: Range<u64> = 870_000..SCHISM_SEEDS.start;

/// In one seed in sixteen all disks are slow, and in all of these.
const SLOW_DISK_SEEDS: Range<u64> = 860_000..RESTORE_SEEDS.start;

/// One seed in four hundred is a crawl, and all of these are.
const CRAWL_SEEDS: Range<u64> = 850_000..SLOW_DISK_SEEDS.start;

/// In one in ten of the ordinary seeds a validator [joins](join) from a snapshot, and in all of these.
pub(super) const JOIN_SEEDS: Range<u64> = 800_000..810_000;

/// Everything about a run that is drawn before it begins.
#[derive(Debug, Clone)]
pub(super) struct Plan {
    pub(super) seed: u64,
    pub(super) stakes: Vec<Stake>,
    pub(super) relay_cap_percent: Option<u32>,
    pub(super) least_balance: u64,
    pub(super) replay_window: Height,
    /// The most blocks that a validator retains beyond the replay window. With `None` it retains as many as in service.
    pub(super) most_spare_blocks: Option<Height>,
    pub(super) wall_clocks: WallClocks,
    pub(super) tuning: Tuning,
    pub(super) real_signatures: bool,
    /// Whether honest leaders' slices are really decoded, which costs more than all else together.
    pub(super) real_decoding: bool,
    /// The longest one-way delay of a healthy network.
    pub(super) diameter: Micros,
    pub(super) transfers_per_s: u64,
    /// How long every host takes over each final block.
    pub(super) commit_time: Micros,
    /// How much longer every sync takes. The healing does not end that.
    pub(super) sync_time: Micros,
    /// Set only to play a seed again that has missed a time for that reason. See [`Self::disk_allowance`].
    pub(super) allows_for_disks: bool,

    pub(super) byzantine: Vec<ValidatorId>,
    /// `None` makes them twins: two honest processes with one key.
    pub(super) lie: Option<Lie>,
    /// Those whose disks may come back old, empty or damaged.
    pub(super) forgetful: Vec<ValidatorId>,
    /// Those that stop for good at some point.
    pub(super) doomed: Vec<ValidatorId>,

    pub(super) faults: Vec<(Micros, Fault)>,
    pub(super) heal_at: Micros,
    pub(super) is_siege: bool,
    pub(super) is_schism: bool,
    pub(super) is_join: bool,
    /// Until the healing the network is far slower than timeouts allow, and nothing else is wrong with it.
    pub(super) is_crawl: bool,
}

impl Plan {
    /// A healthy cluster.
    pub(super) fn calm(seed: u64, stakes: Vec<Stake>) -> Self {
        Self {
            seed,
            stakes,
            relay_cap_percent: None,
            least_balance: 1,
            replay_window: DEFAULT_REPLAY_WINDOW,
            most_spare_blocks: None,
            wall_clocks: WallClocks::default(),
            tuning: Tuning::default(),
            real_signatures: false,
            real_decoding: false,
            diameter: 100 * MS,
            transfers_per_s: 4,
            commit_time: 0,
            sync_time: 0,
            allows_for_disks: false,
            byzantine: Vec::new(),
            lie: None,
            forgetful: Vec::new(),
            doomed: Vec::new(),
            faults: Vec::new(),
            heal_at: 2 * SECOND,
            is_siege: false,
            is_schism: false,
            is_join: false,
            is_crawl: false,
        }
    }

    /// Each choice has a random stream of its own, so that a new one leaves the plans of most seeds as they were.
    pub(super) fn draw(seed: u64) -> Self {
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
            plan.tuning.longest_short_fan_out = 0;
            plan.draw_collectors(rng);
        } else if rng.random_ratio(1, 8)
            || ((plan.is_siege || plan.is_schism || plan.has_backup()) && seed >= FIRST_SEED_WITH_COLLECTORS)
        {
            plan.draw_collectors(rng);
        }
        plan.most_spare_blocks = Some(pick(&mut seed::rng(seed, "retention", 0), &[0, 0, 3, 8]));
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
        plan.wall_clocks = WallClocks::draw(&plan, &mut seed::rng(seed, "wall clocks", 0));
        plan
    }

    /// Any cluster, with brief faults that fall at random.
    pub(super) fn draw_ordinary(seed: u64) -> Self {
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

    /// In half the seeds one who lacks more blocks than it retains still fetches them, so that the archive has to feed it.
    pub(super) fn tuning_of(&self, id: ValidatorId) -> Tuning {
        let leaps = self.is_join || seed::rng(self.seed, "leaps", 0).random();
        Tuning {
            retained_blocks: if leaps { self.retained(id) } else { DEFAULT_RETAINED_BLOCKS },
            ..self.tuning
        }
    }

    /// How many blocks a validator keeps whole. Their operators choose differently.
    pub(super) fn retained(&self, id: ValidatorId) -> Height {
        let spare = |most| seed::rng(self.seed, "retained", id.into()).random_range(0..=most);
        self.most_spare_blocks.map_or(DEFAULT_RETAINED_BLOCKS, |most| self.replay_window + spare(most))
    }

    /// How long the promises let a vote wait for others to leave with: eight slots, in a large committee.
    pub(super) fn longest_vote_wait(&self) -> Micros {
        if self.has_long_fan_outs() { 8 * 400 * MS } else { 0 }
    }

    pub(super) fn has_syncs_that_outlast_a_slot(&self) -> bool {
        self.sync_time > 400 * MS
    }

    /// By how much such syncs may break promise 4. A slot may wait for two: its first round's, and its fallback's.
    pub(super) fn disk_allowance(&self) -> Micros {
        if self.allows_for_disks { 2 * self.sync_time } else { 0 }
    }

    pub(super) fn has_long_fan_outs(&self) -> bool {
        self.tuning.has_long_fan_outs(self.stakes.len())
    }

    pub(super) fn has_backup(&self) -> bool {
        self.faults.iter().any(|(_, fault)| matches!(fault, Fault::BackUp(_)))
    }

    pub(super) fn has_pile(&self) -> bool {
        self.faults.iter().any(|(_, fault)| matches!(fault, Fault::Pile { .. }))
    }

    pub(super) fn cast_roles(&mut self, rng: &mut impl Rng) {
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

    /// The most honest stake that may be missing while the chain must still move.
    pub(super) fn most_absent(&self) -> Stake {
        if self.byzantine.is_empty() { self.under(40) } else { self.total() / 5 }
    }

    pub(super) fn total(&self) -> Stake {
        self.stakes.iter().sum()
    }

    /// The most stake that is strictly under `percent`.
    pub(super) fn under(&self, percent: u64) -> Stake {
        (self.total() * percent - 1) / 100
    }

    pub(super) fn stake_of<'a>(&self, validators: impl IntoIterator<Item = &'a ValidatorId>) -> Stake {
        validators.into_iter().map(|&id| self.stakes[usize::from(id)]).sum()
    }

    /// The validator that each machine runs. Twins' second machines come last.
    pub(super) fn hosts(&self) -> Vec<ValidatorId> {
        let twins = self.byzantine.iter().copied().filter(|_| self.lie.is_none());
        (0..self.stakes.len() as ValidatorId).chain(twins).collect()
    }

    fn take(&self, free: &mut Vec<ValidatorId>, mut room: Stake) -> Vec<ValidatorId> {
        let fits = |id: &mut ValidatorId| {
            room.checked_sub(self.stakes[usize::from(*id)]).inspect(|&left| room = left).is_some()
        };
        free.extract_if(.., fits).collect()
    }
}

pub(super) fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is something to choose")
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
