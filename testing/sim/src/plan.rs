//! What a seed stands for: a cluster, its liars, its load and its faults.
//!
//! Faults come until the time of healing, and may be anything. What lasts beyond it stays within the conditions of the
//! promises, so that every seed must be safe throughout and live in the end.

use rand::Rng;
use tidewater_archive::DEFAULT_RETAINED_BLOCKS;
use tidewater_chain::{DEFAULT_REPLAY_WINDOW, DEFAULT_SLOT_MS, Height, Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::seed;
use tidewater_validator::Tuning;

use super::faults::Fault;
use super::money::MoneyPlan;
use super::source::Source;
use super::succession::{Haunting, Succession};
use super::wall_clocks::WallClocks;
use super::{HostId, MS, Micros, SECOND};

pub(super) const MAX_VALIDATORS: usize = 24;

/// What operators are told never to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Blunder {
    /// To confirm a disk that they have restored.
    FalseConfirm,
    /// To restore a machine with its memory, and so with its anchor.
    RolledBackAnchor,
}

/// Everything about a run that is drawn before it begins.
#[derive(Debug, Clone)]
pub(super) struct Plan {
    pub(super) seed: u64,
    /// The chain's id binds it, so it also changes who leads.
    pub(super) protocol: u16,
    /// The protocol that its first change of committee moves it to, if it has an older one.
    pub(super) upgrades_to: u16,
    /// If the committee changes, those of the last, with none for the keys that have left by then.
    pub(super) stakes: Vec<Stake>,
    pub(super) succession: Option<Succession>,
    pub(super) relay_cap_percent: Option<u32>,
    pub(super) least_balance: u64,
    pub(super) money: MoneyPlan,
    /// The genesis's.
    pub(super) slot_ms: u32,
    pub(super) replay_window: Height,
    /// The most blocks that a validator retains beyond the replay window. With `None` it retains as many as in service.
    pub(super) most_spare_blocks: Option<Height>,
    pub(super) wall_clocks: WallClocks,
    pub(super) tuning: Tuning,
    // This and `real_decoding` are off by default, and drawn for one seed in 1,000 and in 100. They check what the stand-ins
    // leave out. They are off because 100,000 seeds would take too long, by arithmetic: that was not timed. Turn them on in a
    // test of signatures or of the erasure code. See journal/simulator.md.
    pub(super) real_signatures: bool,
    /// Whether honest leaders' slices are really decoded, which costs more than all else together.
    pub(super) real_decoding: bool,
    /// The longest one-way delay of a healthy network.
    pub(super) diameter: Micros,
    pub(super) transfers_per_s: u64,
    /// Whether clients also ask for read barriers.
    pub(super) has_barriers: bool,
    /// Whether some validators are told that they wait for a core, each for a share of the time that changes now and then.
    pub(super) is_starving: bool,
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
    /// How many crashes in a hundred take the machine down too, and so its anchor.
    pub(super) reboot_percent: u32,
    /// What lets an old disk pass for a sound one. Its validator then counts as Byzantine.
    pub(super) blunder: Option<Blunder>,
    /// Those that stop for good at some point.
    pub(super) doomed: Vec<ValidatorId>,

    /// Those whom the follower follows. With none, there is no follower.
    pub(super) sources: Vec<Source>,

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
            protocol: 1,
            upgrades_to: 2,
            stakes,
            succession: None,
            relay_cap_percent: None,
            least_balance: 1,
            money: MoneyPlan::default(),
            slot_ms: DEFAULT_SLOT_MS,
            replay_window: DEFAULT_REPLAY_WINDOW,
            most_spare_blocks: None,
            wall_clocks: WallClocks::default(),
            tuning: Tuning::default(),
            real_signatures: false,
            real_decoding: false,
            diameter: 100 * MS,
            transfers_per_s: 4,
            has_barriers: false,
            is_starving: false,
            commit_time: 0,
            sync_time: 0,
            allows_for_disks: false,
            byzantine: Vec::new(),
            lie: None,
            forgetful: Vec::new(),
            reboot_percent: 0,
            blunder: None,
            doomed: Vec::new(),
            sources: Vec::new(),
            faults: Vec::new(),
            heal_at: 2 * SECOND,
            is_siege: false,
            is_schism: false,
            is_join: false,
            is_crawl: false,
        }
    }

    /// A healthy cluster whose committee changes. The healing comes when all changes should have passed.
    pub(super) fn changing(seed: u64, succession: Succession, replay_window: Height) -> Self {
        let stakes = succession.stakes().pop().expect("there are founders");
        let heal_at = succession.changes.len() as Micros * (replay_window * 5 * 400 * MS + 10 * SECOND);
        Self { protocol: 2, replay_window, heal_at, succession: Some(succession), ..Self::calm(seed, stakes) }
    }

    /// The number of the last epoch.
    pub(super) fn last_epoch(&self) -> u32 {
        self.succession.as_ref().map_or(0, |it| it.changes.len() as u32)
    }

    /// In half the seeds one who lacks more blocks than it retains still fetches them, so that the archive has to feed it.
    pub(super) fn tuning_of(&self, id: ValidatorId) -> Tuning {
        let leaps = self.is_join || seed::rng(self.seed, "leaps", 0).random();
        Tuning {
            retained_blocks: if leaps { self.retained(id) } else { DEFAULT_RETAINED_BLOCKS },
            ..self.tuning
        }
    }

    /// For what percentage of the time a host waits for a core at this moment.
    pub(super) fn waiting_percent(&self, host: HostId, now: Micros) -> u32 {
        let spell = (now + host as Micros * 700 * MS) / (3 * SECOND);
        let mut rng = seed::rng(self.seed, "starving", (host as u64) << 32 | spell);
        if rng.random_ratio(1, 4) { rng.random_range(0..=100) } else { 0 }
    }

    /// Whether a host has lately waited for so long that it may resign.
    pub(super) fn was_starved(&self, host: HostId, now: Micros) -> bool {
        let waited = |ago| self.waiting_percent(host, now.saturating_sub(ago)) >= 12;
        self.is_starving && (waited(0) || waited(2 * SECOND))
    }

    /// Whether the crash that ends this life of a host is a reboot.
    pub(super) fn reboots(&self, host: HostId, life: u32) -> bool {
        let crash = (host as u64) << 32 | u64::from(life);
        seed::rng(self.seed, "reboot", crash).random_ratio(self.reboot_percent, 100)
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

    /// The most honest stake that may be missing while the chain must still move.
    pub(super) fn most_absent(&self) -> Stake {
        self.most_absent_of(self.total())
    }

    /// The same, in a committee with this `total`.
    pub(super) fn most_absent_of(&self, total: Stake) -> Stake {
        if self.byzantine.is_empty() { (total * 40 - 1) / 100 } else { total / 5 }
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

    /// The validator that each machine runs. Twins' second machines come after the others, and ghosts last.
    pub(super) fn hosts(&self) -> Vec<ValidatorId> {
        let twins = self.byzantine.iter().copied().filter(|_| self.lie.is_none());
        (0..self.stakes.len() as ValidatorId).chain(twins).chain(self.ghosts().iter().copied()).collect()
    }

    pub(super) fn haunting(&self) -> Option<&Haunting> {
        self.succession.as_ref()?.haunting.as_ref()
    }

    pub(super) fn ghosts(&self) -> &[ValidatorId] {
        self.haunting().map_or(&[], |it| &it.ghosts)
    }
}
