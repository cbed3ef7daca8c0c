//! What all hosts share: the plan, the chain, the coded slices, and one copy of each block.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use tidewater_chain::{Accounts, Address, Allocation, Block, BlockId, Chain, Committee, ValidatorId};
use tidewater_scenario::Machines;
use tidewater_scenario::plan::{Plan, accounts};
use tidewater_scenario::{seed, stake};
use tidewater_validator::Tuning;

use super::change::Replacement;
use super::{MS, Nanos, clients};
use crate::workers::Workers;

/// Each validator has a ledger of its own, so it must be small. Its work is charged as if it held ten million.
const ACCOUNTS: u64 = 1_000;

/// Wires are taken to be at least this long.
const LEAST_WIRE: Nanos = MS;

/// A final block, and when each host's clients had meant to send their transfers in it. With roaming clients, it has each
/// merchant's numbers instead.
pub(super) struct Settled {
    pub(super) block: Arc<Block>,
    pub(super) scheduled: Vec<Vec<Nanos>>,
}

pub(super) struct Stage {
    pub(super) plan: Plan,
    pub(super) machines: Machines,
    pub(super) chain: Arc<Chain>,
    /// All the plan's validators, though some may join only later.
    pub(super) everyone: Arc<Committee>,
    pub(super) replacement: Option<Replacement>,
    pub(super) allocations: Vec<Allocation>,
    pub(super) tunings: Vec<Tuning>,
    pub(super) liars: Vec<ValidatorId>,
    /// Those that are honest and are never killed, and neither join nor leave.
    pub(super) steady: Vec<ValidatorId>,
    /// Each validator's share of the load.
    pub(super) load_shares: Vec<f64>,
    pub(super) shortest_wire: Nanos,
    pub(super) workers: Mutex<Workers>,
    blocks: Mutex<BTreeMap<BlockId, Weak<Block>>>,
    /// From height 1.
    pub(super) finals: RwLock<Vec<Arc<Settled>>>,
}

impl Stage {
    pub(super) fn new(plan: Plan, machines: Machines, replace: Option<ValidatorId>) -> Result<Self> {
        let address = |number| Address(seed::secret(plan.scenario.seed, "address", number));
        let allocate = |number| Allocation { address: address(number), balance: accounts::BALANCE };
        let allocations: Vec<_> = (0..ACCOUNTS).map(allocate).collect();
        let (mut steady, liars): (Vec<_>, _) = plan.ids().partition(|&id| plan.is_honest(id));
        steady.retain(|id| !plan.faults.iter().any(|timed| timed.fault.victims().contains(id)));
        let mut chain = plan.new_chain(Accounts::of(allocations.iter().copied())?)?;
        let everyone = chain.genesis_committee().clone();
        let replacement = replace.map(|count| Replacement::new(&plan, &mut chain, count)).transpose()?;
        steady.retain(|&id| replacement.as_ref().is_none_or(|it| id < it.leavers.start));
        ensure!(!steady.is_empty(), "a forecast needs an honest validator that is never killed");
        let round_trips = plan.scenario.profile.rtt_ms.iter().flatten();
        let load_shares = match machines.roaming_clients {
            true => vec![0.0; plan.roles.len()],
            false => clients::shares(&plan, &steady),
        };
        let mut tunings = plan.ids().map(|id| plan.tuning(id)).collect::<Result<Vec<_>>>()?;
        if machines.has_long_fan_outs {
            tunings.iter_mut().for_each(|tuning| tuning.longest_short_fan_out = 0);
        }
        Ok(Self {
            machines,
            chain: Arc::new(chain),
            everyone,
            replacement,
            allocations,
            tunings,
            liars,
            load_shares,
            steady,
            shortest_wire: round_trips.map(|&ms| one_way(ms)).min().unwrap_or(LEAST_WIRE),
            workers: Mutex::default(),
            blocks: Mutex::default(),
            finals: RwLock::default(),
            plan,
        })
    }

    pub(super) fn wire(&self, from: ValidatorId, to: ValidatorId) -> Nanos {
        one_way(self.plan.scenario.profile.rtt_ms[self.plan.role(from).region][self.plan.role(to).region])
    }

    pub(super) fn link_mbit(&self, id: ValidatorId) -> u64 {
        // An attacker rents what it needs.
        if self.plan.role(id).lie == Some(tidewater_scenario::lie::Lie::Amplify) {
            return 10_000;
        }
        let percent = stake::to_percent(self.plan.role(id).stake);
        ((percent * f64::from(self.machines.link_mbit_per_percent)) as u64)
            .max(self.machines.link_mbit.into())
    }

    /// How many times as long as was measured the workers of validator `id` take.
    pub(super) fn slowdown(&self, id: ValidatorId) -> f64 {
        let Machines { slowdown, slowest, per_machine, .. } = self.machines;
        let mut rng = seed::rng(self.plan.scenario.seed, "slowdown", (usize::from(id) / per_machine) as u64);
        rng.random_range(slowdown as f64..=slowest.unwrap_or(0).max(slowdown) as f64)
    }

    pub(super) fn height(&self) -> usize {
        self.finals.read().len()
    }

    /// The copy of `block` that other hosts hold, if it is the same in every byte.
    pub(super) fn share(&self, block: &Arc<Block>) -> Arc<Block> {
        let mut blocks = self.blocks.lock();
        let Some(shared) = blocks.get(&block.id()).and_then(Weak::upgrade) else {
            blocks.insert(block.id(), Arc::downgrade(block));
            return block.clone();
        };
        drop(blocks);
        if shared == *block { shared } else { block.clone() }
    }

    /// The block that was first called final at the height of `block`, whose ancestors have all been here.
    pub(super) fn settle(&self, block: &Arc<Block>) -> Arc<Settled> {
        let (mut finals, height) = (self.finals.write(), block.header().height as usize);
        if finals.len() < height {
            let mut scheduled = vec![Vec::new(); self.plan.roles.len().max(self.plan.merchants.len())];
            for (host, at) in block.body().transfers().iter().map(clients::origin) {
                scheduled.get_mut(host).into_iter().for_each(|times: &mut Vec<_>| times.push(at));
            }
            finals.push(Arc::new(Settled { block: block.clone(), scheduled }));
        }
        finals[height - 1].clone()
    }
}

fn one_way(round_trip_ms: f64) -> Nanos {
    ((round_trip_ms * MS as f64 / 2.0) as Nanos).max(LEAST_WIRE)
}
