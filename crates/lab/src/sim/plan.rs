//! What a seed stands for: a cluster, its liars, its load and its faults.
//!
//! Faults come until the time of healing, and may be anything. What lasts beyond it stays within the conditions of the
//! promises, so that every seed must be safe throughout and live in the end.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_chain::{Stake, ValidatorId};
use tidewater_validator::Tuning;

use super::cluster::POOR_BALANCE;
use super::faults::{self, Fault};
use super::{MS, Micros, SECOND};
use crate::liars::Lie;
use crate::{seed, stake};

pub(super) const MAX_VALIDATORS: usize = 24;

/// Clusters this small never use the usual number of vote collectors. Seeds from here on have so few that they do, and
/// so few that often all of them are dead or lying.
pub(super) const FIRST_SEED_WITH_COLLECTORS: u64 = 1_000_000;

/// Everything about a run that is drawn before it begins.
#[derive(Debug, Clone)]
pub(super) struct Plan {
    pub(super) seed: u64,
    pub(super) stakes: Vec<Stake>,
    pub(super) relay_cap_percent: Option<u32>,
    pub(super) least_balance: u64,
    pub(super) tuning: Tuning,
    pub(super) real_signatures: bool,
    /// Whether honest leaders' slices are really decoded, which costs more than all else together.
    pub(super) real_decoding: bool,
    /// The longest one-way delay of a healthy network.
    pub(super) diameter: Micros,
    pub(super) transfers_per_s: u64,

    pub(super) byzantine: Vec<ValidatorId>,
    /// `None` makes them twins: two honest processes with one key.
    pub(super) lie: Option<Lie>,
    /// Those whose disks may come back old, empty or damaged.
    pub(super) forgetful: Vec<ValidatorId>,
    /// Those that stop for good at some point.
    pub(super) doomed: Vec<ValidatorId>,

    pub(super) faults: Vec<(Micros, Fault)>,
    pub(super) heal_at: Micros,
}

impl Plan {
    /// A healthy cluster.
    pub(super) fn calm(seed: u64, stakes: Vec<Stake>) -> Self {
        Self {
            seed,
            stakes,
            relay_cap_percent: None,
            least_balance: 1,
            tuning: Tuning::default(),
            real_signatures: false,
            real_decoding: false,
            diameter: 100 * MS,
            transfers_per_s: 4,
            byzantine: Vec::new(),
            lie: None,
            forgetful: Vec::new(),
            doomed: Vec::new(),
            faults: Vec::new(),
            heal_at: 2 * SECOND,
        }
    }

    pub(super) fn draw(seed: u64) -> Self {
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
        // A few runs outlast the replay window, and leave validators hundreds of blocks behind.
        let longest = if rng.random_ratio(1, 50) { 200 } else { pick(rng, &[8, 8, 14, 14, 30]) } * SECOND;
        plan.heal_at = rng.random_range(3 * SECOND..longest);
        plan.cast_roles(rng);
        plan.faults = faults::draw(&plan, rng);
        if seed >= FIRST_SEED_WITH_COLLECTORS {
            plan.tuning.vote_collectors = rng.random_range(1..=((plan.stakes.len() as u16 - 1) / 2).max(1));
        }
        plan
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

    /// The most honest stake that may be missing while the chain must still move.
    pub(super) fn most_absent(&self) -> Stake {
        if self.byzantine.is_empty() {
            self.under(40)
        } else if self.lie.is_none_or(Lie::can_stall) {
            // Any more, and we are in the corner of Example 44.
            self.under(20).saturating_sub(self.stake_of(&self.byzantine))
        } else {
            self.total() / 5
        }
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
