//! What a run is asked to do: a scenario file, with the command line's flags on top.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_archive::{DEFAULT_RETAINED_BLOCKS, check_retention};
use tidewater_chain::{
    DEFAULT_BLOCK_LIMIT, DEFAULT_REPLAY_WINDOW, MAX_VALIDATORS, PROTOCOL, PROTOCOLS, Parameters,
    chooses_slot_time,
};

use crate::expect::Bounds;
use crate::fault::{Timed, Who};
use crate::files::read_toml;
use crate::flood::Flood;
use crate::lie::Lie;
use crate::machines::{Machines, Weakness};
use crate::profile::Profile;

const MAX_FEE: u64 = 1_000_000;

/// Of each change's share of the load, this is left for enacting it and for the transfers after its boundary.
const SLACK_S: f64 = 5.0;
/// In a shorter one, transfers would expire on their way to a leader.
const LEAST_REPLAY_WINDOW: u64 = 8;

/// The contents of a file in `scenarios/`. `docs/reference/lab.md` explains each key.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Decides keys, load and who fails.
    pub seed: u64,
    /// The version of the chain's rules. Who leads when follows from it and the seed.
    pub protocol: u16,
    /// How many validators there are, the groups' included.
    pub validators: u64,
    /// How many followers there are. They have the numbers after the validators'.
    pub followers: u16,
    /// How many cores each follower is confined to.
    pub follower_cores: Option<NonZeroUsize>,
    /// How many accounts the load draws from.
    pub accounts: u64,
    // Off by default, for the usual load is among accounts that exist. It shows what a growing ledger costs: 57,294 transfers
    // a second against 59,278, in one run each. Turn it on to test growth or snapshots. See BENCHMARKS.md, and
    // journal/ledger.md for the ledger.
    /// Whether each of the load's transfers opens its receiver's account.
    pub new_receivers: bool,
    /// Transfers a second, unless there are `load` steps.
    pub rate: f64,
    /// For how long, unless there are `load` steps.
    pub seconds: f64,
    /// How long clients wait for answers after the load has ended.
    pub drain_seconds: f64,
    /// How many clients share the load.
    pub clients: Option<u64>,
    /// Whether a client knows more than one validator. If so, it leaves a slow one, and its waits do not show that.
    pub failover: bool,
    // Off by default, for it is the easier workload. It took the p99 of `junk-funded` from 2,763 to 1,534 ms. Turn it on to
    // see what the shipped clients would, beside liars who stall their own. See journal/starved-merchants.md.
    /// Whether a client whose home validator lies chooses validators as the shipped clients do. All others keep to their
    /// homes, so that one which is slow for its own clients shows.
    pub leave_liars: bool,
    /// How many blocks ahead a transfer expires.
    pub expiry_blocks: u64,
    /// The time from one block to the next.
    pub slot_ms: u32,
    /// The most transfers that a block may hold.
    pub block_transfers: u32,
    /// The genesis's replay window, in blocks.
    pub replay_window: u64,
    /// How many of the latest blocks each validator keeps whole.
    pub retain_blocks: u64,
    // Off by default, for it adds load, and most runs drop no block. It times the archive: the slowest of 257 full blocks took
    // 736 ms. Turn it on beside a small `retain_blocks`. See journal/archive.md.
    /// Whether dropped blocks are asked for during the load, and timed.
    pub read_archive: bool,
    // Off by default, for the audit then grows with the committee; by how much was not measured. It finds a validator that
    // fell out among those that a sample would miss. Turn it on when over 40 must all come back. See
    // journal/bugs/bug-24-stall-feeds-itself.md.
    /// Whether the audit asks every honest validator, however many they are.
    pub audit_all: bool,
    /// The genesis's cap on a relay's share.
    pub relay_cap_percent: Option<u32>,
    /// Each validator's worker threads.
    pub workers: Option<usize>,
    /// The weak machine that the validators in no group share.
    pub machine: Option<Weakness>,
    /// The stake that is killed a third of the way in.
    pub crash_percent: f64,
    /// The stake that lies from the start.
    pub byzantine_percent: f64,
    /// How it lies.
    pub lie: Option<Lie>,
    /// How often the committee changes during the load.
    pub committee_changes: u16,
    /// The slot's time that each change of committee sets, as far as the list goes.
    pub slot_changes_ms: Vec<u32>,
    /// What each transfer pays to the fee account.
    pub fee: u64,
    /// How much each change of committee raises the fee by.
    pub fee_step: u64,
    /// The number of the load's account that is the issuer, so that what it pays is minted and what it is paid is burnt.
    pub issuer: Option<u64>,
    /// Who floods the validators.
    pub floods: Vec<Flood>,
    /// The geography. Its `file` key names a profile that the other keys override.
    pub profile: Profile,
    /// Overrides of the validators' tuning.
    pub tuning: toml::Table,
    /// Validators with a stake and a region of their own.
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    /// Load that varies over time.
    pub load: Vec<Step>,
    /// What goes wrong, and when.
    #[serde(rename = "fault")]
    pub faults: Vec<Timed<Who>>,
    /// For each change of committee, faults whose times count from when its boundary block is due. They may be negative.
    pub boundary_faults: Vec<Vec<Timed<Who>>>,
    /// Marks a scenario that is meant for `forecast`, and says on what machines.
    pub forecast: Option<Machines>,
    /// Bounds on keys of `report.json`.
    pub expect: BTreeMap<String, Bounds>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            protocol: PROTOCOL,
            validators: 16,
            followers: 0,
            follower_cores: None,
            accounts: 100_000,
            new_receivers: false,
            rate: 1000.0,
            seconds: 30.0,
            drain_seconds: 30.0,
            clients: None,
            failover: true,
            leave_liars: false,
            expiry_blocks: 150,
            slot_ms: 400,
            block_transfers: DEFAULT_BLOCK_LIMIT as u32,
            replay_window: DEFAULT_REPLAY_WINDOW,
            retain_blocks: DEFAULT_RETAINED_BLOCKS,
            read_archive: false,
            audit_all: false,
            relay_cap_percent: None,
            workers: None,
            machine: None,
            crash_percent: 0.0,
            byzantine_percent: 0.0,
            lie: None,
            committee_changes: 0,
            slot_changes_ms: Vec::new(),
            fee: 0,
            fee_step: 0,
            issuer: None,
            floods: Vec::new(),
            profile: Profile::default(),
            tuning: toml::Table::new(),
            groups: Vec::new(),
            load: Vec::new(),
            faults: Vec::new(),
            boundary_faults: Vec::new(),
            forecast: None,
            expect: BTreeMap::new(),
        }
    }
}

/// Validators that are set apart from the profile's spread.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// What faults call it.
    pub name: String,
    /// How many validators.
    pub count: u64,
    /// Their stake together.
    pub stake_percent: f64,
    /// Where they are. Without one they spread as the profile says.
    pub region: Option<String>,
    /// Overrides the profile's.
    pub stake_zipf: Option<f64>,
    /// How they lie.
    pub lie: Option<Lie>,
    /// Overrides the scenario's.
    pub retain_blocks: Option<u64>,
    /// The weak machine that they share.
    pub machine: Option<Weakness>,
    /// How each is set up on its first start, its second, and so on. The last holds from then on.
    #[serde(default)]
    pub lives: Vec<Life>,
}

/// How a validator is set up for one start, in a run of real processes on one machine.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Life {
    /// The oldest and the newest version of the link protocol that it speaks.
    pub link_versions: Option<[u16; 2]>,
    /// Whether it is at an address that it has never had, and of which nobody is told.
    pub moved: bool,
    /// Whether it is behind a NAT.
    pub nat: bool,
    /// How often that NAT takes another port.
    pub rebind_s: Option<f64>,
}

/// A stretch of constant load.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// How long it lasts.
    pub seconds: f64,
    /// Transfers a second.
    pub rate: f64,
}

impl Scenario {
    /// Reads a scenario file.
    pub fn load(path: &Path) -> Result<Self> {
        let mut table: toml::Table = read_toml(path)?;
        if let Some(toml::Value::Table(profile)) = table.get_mut("profile")
            && let Some(toml::Value::String(file)) = profile.remove("file")
        {
            let mut base: toml::Table = read_toml(&path.with_file_name("").join(file))?;
            base.extend(std::mem::take(profile));
            *profile = base;
        }
        let mut scenario: Self = table
            .try_into()
            .with_context(|| format!("{} is not a scenario; see docs/reference/lab.md", path.display()))?;
        if let Some(Machines { recorded: Some(file), .. }) = &mut scenario.forecast {
            *file = path.with_file_name("").join(&file);
        }
        Ok(scenario)
    }

    /// How many processes have a port: the validators, two more for each change, and the followers.
    pub fn processes(&self) -> u16 {
        self.validators as u16 + 2 * self.committee_changes + self.followers
    }

    /// The fee in an epoch.
    pub fn fee_in(&self, epoch: usize) -> u64 {
        self.fee.saturating_add(self.fee_step.saturating_mul(epoch as u64))
    }

    /// The load, step by step.
    pub fn steps(&self) -> Vec<Step> {
        match self.load.as_slice() {
            [] => vec![Step { seconds: self.seconds, rate: self.rate }],
            steps => steps.to_vec(),
        }
    }

    /// The highest rate of any step.
    pub fn peak_rate(&self) -> f64 {
        self.steps().iter().map(|step| step.rate).fold(0.0, f64::max)
    }

    /// How many transfers the load offers, on average.
    pub fn transfers(&self) -> f64 {
        self.steps().iter().map(|step| step.rate * step.seconds).sum()
    }

    /// How long the load lasts.
    pub fn load_seconds(&self) -> f64 {
        self.steps().iter().map(|step| step.seconds).sum()
    }

    /// The slot's time after so many changes.
    pub fn slot_ms_in(&self, epoch: usize) -> u32 {
        self.slot_changes_ms.iter().take(epoch).next_back().copied().unwrap_or(self.slot_ms)
    }

    /// The fewest blocks that the replay window has in any epoch.
    fn least_replay_window(&self) -> u64 {
        let longest_ms = self.slot_changes_ms.iter().fold(self.slot_ms, |most, &it| most.max(it));
        self.replay_window * u64::from(self.slot_ms) / u64::from(longest_ms.max(1))
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.slot_changes_ms.len() <= self.committee_changes.into(),
            "slot_changes_ms has more entries than there are changes"
        );
        self.profile.check()?;
        self.groups.iter().flat_map(|it| &it.machine).chain(&self.machine).try_for_each(Weakness::check)?;
        ensure!(PROTOCOLS.contains(&self.protocol), "protocol must be from 1 to {PROTOCOL}");
        let most = MAX_VALIDATORS as u64;
        ensure!((1..=most).contains(&self.validators), "validators must be from 1 to {most}");
        let keys = self.validators + 2 * u64::from(self.committee_changes);
        ensure!(keys <= most, "the validators, and two more for each change, must be at most {most}");
        ensure!(u64::from(self.followers) <= self.validators, "followers must be no more than validators");
        ensure!(self.clients.is_none_or(|n| (1..=most).contains(&n)), "clients must be from 1 to {most}");
        ensure!((2..=1_000_000_000).contains(&self.accounts), "accounts must be from 2 to a billion");
        ensure!(
            (1..self.replay_window).contains(&self.expiry_blocks),
            "expiry_blocks must be from 1 to below the replay window, {}",
            self.replay_window
        );
        check_retention(self.replay_window, self.retain_blocks).map_err(anyhow::Error::msg)?;
        let percents = [self.crash_percent, self.byzantine_percent];
        ensure!(percents.iter().all(|p| (0.0..=100.0).contains(p)), "a percentage must be from 0 to 100");
        let sound = |step: &Step| (0.0..=1e6).contains(&step.rate) && step.seconds > 0.0;
        ensure!(self.steps().iter().all(sound), "load needs a rate from 0 to a million, and some seconds");
        let times = [self.load_seconds(), self.drain_seconds];
        ensure!(times.iter().all(|s| (0.0..=86_400.0).contains(s)), "load and drain last a day at most");
        ensure!(
            self.boundary_faults.len() <= self.committee_changes.into(),
            "boundary_faults has more lists than there are changes"
        );
        ensure!(
            self.fee_in(self.committee_changes.into()) <= MAX_FEE,
            "the load's accounts can afford a fee of {MAX_FEE} at most"
        );
        ensure!(
            self.issuer.is_none_or(|number| number < self.accounts - 1),
            "issuer must be below accounts - 1"
        );
        let timely = |fault: &Timed<Who>| (0.0..=self.load_seconds()).contains(&fault.at_s);
        ensure!(self.faults.iter().all(timely), "every fault's at_s must fall within the load");
        Ok(())
    }
}

/// The longest replay window, up to the scenario's, with which each change takes effect within its share of the load.
pub(crate) fn fitting_replay_window(scenario: &Scenario) -> Result<u64> {
    // The activation delay is four windows, and may begin half a window late.
    let needed_s = |window: u64| {
        f64::from(scenario.committee_changes)
            * (4.6 * window as f64 * f64::from(scenario.slot_ms) / 1e3 / share_led(scenario) + SLACK_S)
    };
    let shorter = (LEAST_REPLAY_WINDOW..scenario.replay_window).rev().filter(|window| window % 4 == 0);
    [scenario.replay_window]
        .into_iter()
        .chain(shorter)
        .find(|window| needed_s(*window) <= scenario.load_seconds())
        .with_context(|| {
            format!(
                "{} changes of committee need a load of {} s",
                scenario.committee_changes,
                needed_s(LEAST_REPLAY_WINDOW).ceil()
            )
        })
}

/// The share of the slots that are sure to have a block.
fn share_led(scenario: &Scenario) -> f64 {
    (1.0 - (scenario.crash_percent + scenario.byzantine_percent) / 100.0).max(0.6)
}

/// The flags that describe a run. Each overrides the scenario file.
#[derive(Debug, Default, clap::Args)]
pub struct Flags {
    /// A scenario file, which can say all that the other flags can, and more
    #[arg(long, value_name = "FILE")]
    pub scenario: Option<PathBuf>,
    /// The geography [default: one region, no delay]
    #[arg(long, value_name = "FILE")]
    pub profile: Option<PathBuf>,
    /// How many validators [default: 16]
    #[arg(long, value_name = "N")]
    pub validators: Option<u64>,
    /// How many followers, each the first choice of one client [default: 0]
    #[arg(long, value_name = "N")]
    pub followers: Option<u16>,
    /// Transfers offered a second [default: 1000]
    #[arg(long, value_name = "PER_S")]
    pub rate: Option<f64>,
    /// How many accounts [default: 100000]
    #[arg(long, value_name = "N")]
    pub accounts: Option<u64>,
    /// How long the load lasts [default: 30]
    #[arg(long, value_name = "S")]
    pub seconds: Option<f64>,
    /// Decides keys, load and who fails [default: 1]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The version of the chain's rules, which also changes who leads when [default: 3]
    #[arg(long, value_name = "VERSION")]
    pub protocol: Option<u16>,
    /// Kills up to this share of the stake, a third of the way in
    #[arg(long, value_name = "P")]
    pub crash_percent: Option<f64>,
    /// Up to this share of the stake lies from the start
    #[arg(long, value_name = "P")]
    pub byzantine_percent: Option<f64>,
    /// How it lies [default: a mix]
    #[arg(long, value_name = "NAME")]
    pub lie: Option<Lie>,
    /// The time from one block to the next. The replay window and the block limit follow, as in `tidewater genesis` [default: 400]
    #[arg(long, value_name = "MS")]
    pub slot_ms: Option<u32>,
    /// The most transfers that a block may hold, from 250 to 100,000 [default: 24000]
    #[arg(long, value_name = "N")]
    pub block_transfers: Option<u32>,
    /// How many of the latest blocks each validator keeps whole [default: 216000]
    #[arg(long, value_name = "N")]
    pub retain_blocks: Option<u64>,
    /// How often the committee changes. The replay window is shortened until the changes fit [default: 0]
    #[arg(long, value_name = "N")]
    pub committee_changes: Option<u16>,
    /// The fee for each transfer [default: 0]
    #[arg(long, value_name = "AMOUNT")]
    pub fee: Option<u64>,
}

impl Flags {
    /// The scenario that the flags amount to.
    pub fn scenario(&self) -> Result<Scenario> {
        let file = self.scenario.as_deref().map(Scenario::load).transpose()?.unwrap_or_default();
        ensure!(
            file.load.is_empty() || (self.rate.is_none() && self.seconds.is_none()),
            "this scenario has [[load]] steps; change those instead of --rate and --seconds"
        );
        let mut scenario = Scenario {
            profile: self.profile.as_deref().map(read_toml).transpose()?.unwrap_or(file.profile),
            validators: self.validators.unwrap_or(file.validators),
            followers: self.followers.unwrap_or(file.followers),
            rate: self.rate.unwrap_or(file.rate),
            accounts: self.accounts.unwrap_or(file.accounts),
            seconds: self.seconds.unwrap_or(file.seconds),
            seed: self.seed.unwrap_or(file.seed),
            protocol: self.protocol.unwrap_or(file.protocol),
            crash_percent: self.crash_percent.unwrap_or(file.crash_percent),
            byzantine_percent: self.byzantine_percent.unwrap_or(file.byzantine_percent),
            lie: self.lie.or(file.lie),
            block_transfers: self.block_transfers.unwrap_or(file.block_transfers),
            slot_ms: self.slot_ms.unwrap_or(file.slot_ms),
            retain_blocks: self.retain_blocks.unwrap_or(file.retain_blocks),
            committee_changes: self.committee_changes.unwrap_or(file.committee_changes),
            fee: self.fee.unwrap_or(file.fee),
            ..file
        };
        if self.slot_ms.is_some() && chooses_slot_time(scenario.protocol) {
            let (usual, fitting) = (Parameters::default(), Parameters::with_slot(scenario.slot_ms));
            if scenario.replay_window == usual.replay_window {
                scenario.expiry_blocks = scenario.expiry_blocks * fitting.replay_window / usual.replay_window;
                scenario.replay_window = fitting.replay_window;
            }
            if self.block_transfers.is_none() && scenario.block_transfers == usual.block_transfers {
                scenario.block_transfers = fitting.block_transfers;
            }
        }
        if scenario.committee_changes > 0 {
            scenario.replay_window = fitting_replay_window(&scenario)?;
            scenario.expiry_blocks =
                scenario.expiry_blocks.min(scenario.least_replay_window().saturating_sub(1));
        }
        scenario.check()?;
        Ok(scenario)
    }
}
