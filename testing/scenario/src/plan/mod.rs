//! A scenario worked out in full: every validator's stake, host and port, every client, every fault's victims.
//!
//! A plan follows from its arguments alone, so each host can make the same one for itself.

pub mod accounts;
mod cast;
pub(crate) mod changes;
mod hosts;

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_chain::{
    Accounts, Chain, Entry, Genesis, LinkKey, Member, Parameters, Stake, ValidatorId, ValidatorKeys,
};
use tidewater_node::{Config, ValidatorKey};
use tidewater_validator::Tuning;

pub use self::cast::Role;
pub use self::changes::Change;
pub use self::hosts::{FreePorts, Host, Merchant};
use crate::fault::Timed;
use crate::machines::Weakness;
use crate::profile::Region;
use crate::scenario::{Group, Life, Scenario};
use crate::{files, seed};

/// The genesis file, in a plan's folder and in a record.
pub const GENESIS_FILE: &str = "genesis.json";
/// The opening balances, in a plan's folder and in a record.
pub const ACCOUNTS_FILE: &str = "accounts.bin";
const PLAN_FILE: &str = "plan.json";

/// Every client checks every block's certificate, and on one machine that adds up.
const MAX_LOCAL_MERCHANTS: u64 = 64;

/// How many validators each follower follows.
const SOURCES: usize = 5;

/// The folder of anchors of the lab's validator that has this data folder. It stands for the `/run/tidewater` of a machine
/// of its own, for runs share keys and a genesis, one after another and side by side.
pub fn anchors_of(data_dir: &Path) -> PathBuf {
    let name: u64 = seed::rng(0, &data_dir.to_string_lossy(), 0).random();
    format!("/dev/shm/tidewater-lab-{name:016x}").into()
}

/// All that is decided before a run begins.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan {
    /// What was asked for.
    pub scenario: Scenario,
    /// The machines.
    pub hosts: Vec<Host>,
    /// Each validator's part.
    pub roles: Vec<Role>,
    /// Each validator's place in `hosts`.
    pub placement: Vec<usize>,
    /// Each validator's port, for UDP and HTTP alike, and then each follower's.
    pub ports: Vec<u16>,
    /// Each validator's port as the genesis names it. The chain's id, and so who leads, follows from these.
    pub genesis_ports: Vec<u16>,
    /// The clients.
    pub merchants: Vec<Merchant>,
    /// The faults, in order of time.
    pub faults: Vec<Timed>,
    /// The changes of committee, in order.
    pub changes: Vec<Change>,
    /// The folder of the plan's files.
    #[serde(skip)]
    pub dir: PathBuf,
}

impl Plan {
    /// Works out `scenario` on `hosts`. Nothing is written yet.
    pub fn new(scenario: Scenario, hosts: Vec<Host>, ports: Vec<u16>, dir: PathBuf) -> Result<Self> {
        let mut roles = cast::roles(&scenario)?;
        let changes = changes::draw(&scenario, &mut roles)?;
        ensure!(
            changes.is_empty() || roles.len() <= ports.len(),
            "only `run` and `fleet` change the committee"
        );
        let most = if hosts.len() == 1 { MAX_LOCAL_MERCHANTS } else { u64::MAX };
        let merchants = scenario.clients.unwrap_or(scenario.validators.min(most));
        ensure!(scenario.followers == 0 || hosts.len() == 1, "followers run on one machine only");
        let mut plan = Self {
            placement: hosts::place(&scenario.profile, &hosts, &roles)?,
            merchants: hosts::merchants(
                &scenario,
                &hosts,
                &roles[..scenario.validators as usize],
                merchants,
            )?,
            faults: Vec::new(),
            changes,
            scenario,
            hosts,
            roles,
            genesis_ports: ports.clone(),
            ports,
            dir,
        };
        ensure!(
            plan.hosts.len() == 1 || plan.weak_machines().is_empty(),
            "only `run` and `forecast` play a weak `machine`"
        );
        plan.introduce_followers();
        let newcomers = plan.founders().end..plan.ids().end;
        for merchant in plan.merchants.iter_mut().filter(|_| plan.scenario.failover) {
            merchant.validators.extend(newcomers.clone());
        }
        for (number, faults) in plan.scenario.boundary_faults.iter().enumerate() {
            plan.changes[number].faults = cast::boundary_faults(&plan, faults)?;
        }
        Ok(Self { faults: cast::faults(&plan)?, ..plan })
    }

    /// Each follower becomes the first choice of one merchant, and stands in that one's region.
    fn introduce_followers(&mut self) {
        let (followers, failover) = (self.followers(), self.scenario.failover);
        for (follower, merchant) in followers.zip(&mut self.merchants) {
            merchant.validators.insert(0, follower);
            merchant.validators.truncate(if failover { usize::MAX } else { 1 });
        }
    }

    /// Whether [`Self::write`] has done its work.
    pub fn is_written(&self) -> bool {
        self.dir.join(PLAN_FILE).exists()
    }

    /// Reads the plan that [`Self::write`] left in `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        let plan = files::read_json(&dir.join(PLAN_FILE))?;
        Ok(Self { dir: dir.to_owned(), ..plan })
    }

    /// Writes the plan, the genesis, the accounts, and the keys and configs of one host's validators or of all.
    /// The configs keep the validators' data under `data`.
    pub fn write(&self, host: Option<usize>, data: &Path) -> Result<()> {
        files::create_dir(&self.dir.join("validators"))?;
        let data = std::path::absolute(data)?;
        let wanted: Vec<_> = host.map_or(self.ids().collect(), |host| self.validators_on(host));
        wanted.par_iter().try_for_each(|id| self.write_config(*id, &data))?;
        let chain = self.new_chain(accounts::write(&self.dir.join(ACCOUNTS_FILE), &self.scenario)?)?;
        files::write_json(&self.dir.join(GENESIS_FILE), chain.genesis())?;
        files::write_json(&self.dir.join(PLAN_FILE), self)
    }

    /// The plan's chain, which opens with `accounts`.
    pub fn new_chain(&self, accounts: Accounts) -> Result<Chain> {
        let Scenario { seed, protocol, slot_ms, replay_window, relay_cap_percent, .. } = self.scenario;
        Ok(Chain::reopen(Genesis {
            protocol,
            name: format!("lab-{seed}"),
            parameters: Parameters {
                slot_ms,
                replay_window,
                block_transfers: self.scenario.block_transfers,
                relay_cap_percent,
                least_balance: accounts::least_balance(&self.scenario),
                // With a fixed start, the seed alone says who leads, and every run of a minute has its time leap.
                start_ms: (protocol > 1).into(),
            },
            validators: self
                .founders()
                .into_par_iter()
                .map(|id| Member { stake: self.role(id).stake, entry: self.entry(id) })
                .collect(),
            accounts,
            settings: accounts::settings(&self.scenario),
        })?)
    }

    /// What the genesis or a proposal says of a validator.
    pub fn entry(&self, id: ValidatorId) -> Entry {
        let keys = self.keys(id);
        let link_key = LinkKey(tidewater_net::link_public_key(&keys.link_secret()));
        let ports = if self.founders().contains(&id) { &self.genesis_ports } else { &self.ports };
        Entry::new(&keys, self.name(id), self.address_among(ports, id), link_key)
    }

    /// The name in its entry.
    pub fn name(&self, id: ValidatorId) -> String {
        format!("{}-{id}", self.scenario.profile.regions[self.role(id).region])
    }

    /// A validator's secret keys.
    pub fn keys(&self, id: ValidatorId) -> ValidatorKeys {
        ValidatorKeys::from_seed(&self.secret(id))
    }

    fn secret(&self, id: ValidatorId) -> [u8; 32] {
        seed::secret(self.scenario.seed, "validator", id.into())
    }

    /// The scenario's, but a liar keeps to no pace.
    pub fn tuning(&self, id: ValidatorId) -> Result<Tuning> {
        let tuning =
            self.scenario.tuning.clone().try_into().context("the scenario's [tuning] has a mistake")?;
        Ok(if self.is_honest(id) { tuning } else { Tuning { send_datagrams_per_s: 0, ..tuning } })
    }

    fn write_config(&self, id: ValidatorId, data: &Path) -> Result<()> {
        let (path, place) = (self.config_path(id), usize::from(id));
        let loopback = self.hosts[self.placement[place]].address.parse().ok().filter(Ipv4Addr::is_loopback);
        let bind = (loopback.unwrap_or(Ipv4Addr::UNSPECIFIED), self.ports[place]).into();
        let has_moved =
            |id: &ValidatorId| self.ports[usize::from(*id)] != self.genesis_ports[usize::from(*id)];
        let data_dir = data.join(id.to_string());
        let retain_blocks =
            self.group(id).and_then(|it| it.retain_blocks).unwrap_or(self.scenario.retain_blocks);
        let config = Config {
            genesis: Path::new("..").join(GENESIS_FILE),
            accounts: Path::new("..").join(ACCOUNTS_FILE),
            key: format!("{id}.key").into(),
            anchor_on_device: false,
            disk_is_never_rolled_back: false,
            data_dir,
            listen: Some(bind),
            moved: self.founders().filter(has_moved).map(|id| (self.name(id), self.address(id))).collect(),
            sources: self.introducers(id).into_iter().map(|id| self.url(id)).collect(),
            trusted_hash: None,
            link_versions: None,
            withhold_upgrade: self.scenario.protocol < tidewater_chain::PROTOCOL,
            api: bind,
            workers: self.scenario.workers,
            retain_blocks,
            max_log_gb: (retain_blocks != Config::default().retain_blocks).then_some(0),
            api_blocks_mb_per_s: Config::default().api_blocks_mb_per_s,
            tuning: self.tuning(id)?,
        };
        self.write_key(id, &path.with_extension("key"), &config.data_dir)?;
        files::write(&path, config.render())
    }

    /// Writes the key file of a validator that has this data folder.
    pub fn write_key(&self, id: ValidatorId, path: &Path, data_dir: &Path) -> Result<()> {
        files::remove(path)?;
        ValidatorKey { seed: self.secret(id), anchors: anchors_of(data_dir) }.write(path)
    }

    /// The chain of the genesis that was written. We made its keys, so their proofs need no check.
    pub fn chain(&self) -> Result<Chain> {
        Ok(Chain::reopen(files::read_json(&self.dir.join(GENESIS_FILE))?)?)
    }

    /// Where a validator's config is.
    pub fn config_path(&self, id: ValidatorId) -> PathBuf {
        self.dir.join(format!("validators/{id}.toml"))
    }

    /// The validators of the genesis.
    pub fn founders(&self) -> std::ops::Range<ValidatorId> {
        0..(self.roles.len() - 2 * self.changes.len()) as ValidatorId
    }

    /// A validator's stake in an epoch, which is 0 outside its committee.
    pub fn stake_in(&self, epoch: usize, id: ValidatorId) -> Stake {
        self.changes
            .iter()
            .take(epoch)
            .next_back()
            .map_or(self.role(id).stake, |it| it.stakes.get(usize::from(id)).copied().unwrap_or(0))
    }

    /// The few honest members of an epoch that operators and newcomers ask, those who stay first.
    pub fn advisers(&self, epoch: usize) -> Vec<ValidatorId> {
        let mut members =
            Vec::from_iter(self.ids().filter(|&id| self.is_honest(id) && self.stake_in(epoch, id) > 0));
        members.shuffle(&mut seed::rng(self.scenario.seed, "advisers", epoch as u64));
        members.sort_by_key(|&id| self.stake_in(epoch + 1, id) == 0);
        members.truncate(SOURCES);
        members
    }

    /// Whom a newcomer asks for the change that brings it.
    fn introducers(&self, id: ValidatorId) -> Vec<ValidatorId> {
        id.checked_sub(self.founders().end)
            .map_or_else(Vec::new, |place| self.advisers(usize::from(place / 2)))
    }

    /// Whether a validator is in every committee.
    pub fn is_permanent(&self, id: ValidatorId) -> bool {
        self.founders().contains(&id) && self.stake_in(self.changes.len(), id) > 0
    }

    /// Every validator: the founders, and then the keys that changes bring.
    pub fn ids(&self) -> std::ops::Range<ValidatorId> {
        0..self.roles.len() as ValidatorId
    }

    /// Every follower.
    pub fn followers(&self) -> std::ops::Range<ValidatorId> {
        self.ids().end..self.ids().end + self.scenario.followers
    }

    /// Everyone who has an API: the validators, and then the followers.
    pub fn nodes(&self) -> std::ops::Range<ValidatorId> {
        0..self.followers().end
    }

    /// Whom a follower follows: a liar first, if there is one, and then others at random.
    pub fn sources(&self, follower: ValidatorId) -> Vec<ValidatorId> {
        let mut sources: Vec<_> = self.ids().collect();
        sources.shuffle(&mut seed::rng(self.scenario.seed, "sources", follower.into()));
        sources.sort_by_key(|id| !self.is_permanent(*id));
        let liar = sources.iter().position(|id| !self.is_honest(*id));
        sources.swap(0, liar.unwrap_or(0));
        sources.truncate(SOURCES);
        sources
    }

    /// Where a validator or a follower is.
    pub fn region(&self, id: ValidatorId) -> Region {
        match id.checked_sub(self.ids().end) {
            Some(follower) => self.merchants.get(usize::from(follower)).map_or(0, |merchant| merchant.region),
            None => self.role(id).region,
        }
    }

    /// A validator's part.
    pub fn role(&self, id: ValidatorId) -> &Role {
        &self.roles[usize::from(id)]
    }

    /// How a validator is set up when it has started `starts` times before.
    pub fn life(&self, id: ValidatorId, starts: usize) -> Life {
        self.group(id).and_then(|it| it.lives.get(starts).or(it.lives.last())).copied().unwrap_or_default()
    }

    /// What is wrong with a validator's machine, if anything.
    pub fn weakness(&self, id: ValidatorId) -> Option<Weakness> {
        self.group(id).map_or(self.scenario.machine, |group| group.machine)
    }

    /// Whether the scenario takes processor time from a validator's machine. Only that excuses a window that it resigns.
    pub fn is_starved(&self, id: ValidatorId) -> bool {
        self.weakness(id).is_some_and(|it| it.cores.is_some() || it.stolen_percent > 0.0)
    }

    /// Each weak machine, with the validators on it.
    pub fn weak_machines(&self) -> Vec<(Weakness, Vec<ValidatorId>)> {
        let mut machines = BTreeMap::new();
        for (id, weakness) in self.ids().filter_map(|id| Some((id, self.weakness(id)?))) {
            machines.entry(&self.role(id).group).or_insert((weakness, Vec::new())).1.push(id);
        }
        machines.into_values().collect()
    }

    fn group(&self, id: ValidatorId) -> Option<&Group> {
        self.scenario.groups.iter().find(|it| Some(&it.name) == self.role(id).group.as_ref())
    }

    /// Whether a validator is honest. Every follower is.
    pub fn is_honest(&self, id: ValidatorId) -> bool {
        self.followers().contains(&id) || self.role(id).lie.is_none()
    }

    /// The stake of some validators together.
    pub fn stake_of(&self, ids: impl IntoIterator<Item = ValidatorId>) -> Stake {
        ids.into_iter().map(|id| self.role(id).stake).sum()
    }

    /// A validator's or a follower's `host:port`.
    pub fn address(&self, id: ValidatorId) -> String {
        self.address_among(&self.ports, id)
    }

    /// Where its API is.
    pub fn url(&self, id: ValidatorId) -> String {
        format!("http://{}", self.address(id))
    }

    fn address_among(&self, ports: &[u16], id: ValidatorId) -> String {
        let place = usize::from(id);
        format!("{}:{}", self.hosts[*self.placement.get(place).unwrap_or(&0)].address, ports[place])
    }

    /// The place in `hosts` of the host with this address.
    pub fn host(&self, address: &str) -> Result<usize> {
        let place = self.hosts.iter().position(|host| host.address == address);
        place.with_context(|| format!("{address} is not in the list of hosts; spell it as the list does"))
    }

    /// The validators that a host runs.
    pub fn validators_on(&self, host: usize) -> Vec<ValidatorId> {
        self.ids().filter(|id| self.placement[usize::from(*id)] == host).collect()
    }

    /// The hosts that run any of these validators.
    pub fn hosts_of(&self, ids: &[ValidatorId]) -> BTreeSet<usize> {
        ids.iter().map(|id| self.placement[usize::from(*id)]).collect()
    }

    /// The addresses of these hosts, for a message.
    pub fn name_hosts(&self, hosts: impl IntoIterator<Item = usize>) -> String {
        hosts.into_iter().map(|host| self.hosts[host].address.as_str()).collect::<Vec<_>>().join(" ")
    }

    /// Whether one machine plays all regions, so that the distances between them have to be put in by software.
    pub fn is_shaped(&self) -> bool {
        self.hosts.iter().all(|host| host.region.is_none())
    }
}
