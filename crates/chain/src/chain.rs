//! The [`Chain`] that a checked genesis defines.

use std::sync::Arc;
use std::time::Duration;

use crate::epoch::Epochs;
use crate::genesis::default_block_transfers;
use crate::retirement::Retirement;
use crate::{
    BlockId, BlockTime, Committee, DEFAULT_BLOCK_LIMIT, Genesis, GenesisError, Hash, Header, Height, Rules,
    Slot, TimeRule, Timeline, UnixMs, ValidatorId,
};

/// A genesis that has been checked, and the epochs that are known to follow from it.
#[derive(Debug)]
pub struct Chain {
    genesis: Genesis,
    id: Hash,
    pub(crate) epochs: Epochs,
    pub(crate) retirement: Retirement,
    timeline: Timeline,
}

impl Chain {
    /// Parses and checks a genesis file.
    pub fn from_json(json: &[u8]) -> Result<Self, GenesisError> {
        Self::new(Genesis::from_json(json)?)
    }

    /// Checks `genesis`, with every proof of possession: about a millisecond a validator.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.check_shape()?;
        match genesis.validators.iter().find(|member| !member.entry.is_signed()) {
            Some(member) => Err(GenesisError::Possession(member.entry.name.clone())),
            None => Self::reopen(genesis),
        }
    }

    /// Like [`Self::new`] without the proofs of possession, for a genesis whose chain id is known to have passed.
    pub fn reopen(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.check_shape()?;
        let id = genesis.chain_id();
        Ok(Self {
            epochs: Epochs::new(&genesis, id, genesis.money()?),
            genesis,
            id,
            retirement: Retirement::default(),
            timeline: Timeline::default(),
        })
    }

    /// The same chain, as one who knows only its genesis has it.
    pub fn at_genesis(&self) -> Self {
        let epochs = self.epochs.at_genesis();
        Self {
            genesis: self.genesis.clone(),
            id: self.id,
            epochs,
            retirement: Retirement::default(),
            timeline: Timeline::default(),
        }
    }

    /// The chain's id.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// The genesis.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The block at slot 0.
    pub fn genesis_block(&self) -> BlockId {
        Header::GENESIS.id(&self.id)
    }

    /// The committee that decides `slot`, or the latest if its epoch is not known.
    pub fn committee(&self, slot: Slot) -> &Arc<Committee> {
        &self.epoch_at(slot).committee
    }

    /// The validators that the genesis lists, for what is set up from that. Votes are counted by [`Self::committee`].
    pub fn genesis_committee(&self) -> &Arc<Committee> {
        self.committee(0)
    }

    /// The slots that the chain uses.
    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// The leader of `slot`.
    pub fn leader(&self, slot: Slot) -> ValidatorId {
        self.committee(slot).leader(slot)
    }

    /// What a block in `slot` obeys, or the latest rules if its epoch is not known.
    pub fn rules(&self, slot: Slot) -> &Rules {
        &self.epoch_at(slot).rules
    }

    /// The most transfers that a block in `slot` may hold, and that its leader may propose.
    pub fn block_limit(&self, slot: Slot) -> usize {
        self.rules(slot).block_limit()
    }

    /// Raises a `budget` that is sized for the default block limit in proportion to the largest that this chain has had.
    pub fn scaled(&self, budget: u64) -> u64 {
        let limit = self.latest_epoch().largest_limit.max(default_block_transfers());
        budget.saturating_mul(limit.into()) / DEFAULT_BLOCK_LIMIT as u64
    }

    /// The same for a budget of each second, which shorter slots raise too.
    pub fn scaled_rate(&self, per_second: u64) -> u64 {
        let rules = self.present_rules();
        let in_a_default_slot = rules.block_limit() as u128 * u128::from(crate::DEFAULT_SLOT_MS)
            / rules.slot_time().as_millis().max(1);
        let by_rate = per_second.saturating_mul(in_a_default_slot as u64) / DEFAULT_BLOCK_LIMIT as u64;
        by_rate.max(self.scaled(per_second))
    }

    /// The time from one block to the next, in the epoch that is [under way](Self::present_rules).
    pub fn slot_time(&self) -> Duration {
        self.present_rules().slot_time()
    }

    /// That epoch's [`Rules::beat`].
    pub fn beat(&self) -> Duration {
        self.present_rules().beat()
    }

    /// That epoch's [`Rules::span`].
    pub fn span(&self, beats: impl Into<Height>) -> Height {
        self.present_rules().span(beats.into())
    }

    /// That epoch's [`Rules::snapshot_blocks`].
    pub fn snapshot_blocks(&self) -> Height {
        self.present_rules().snapshot_blocks()
    }

    /// That epoch's [`Rules::replay_window`]. To judge a transfer, ask [`Self::last_expiry`] or [`Self::first_height_for`].
    pub fn replay_window(&self) -> Height {
        self.present_rules().replay_window
    }

    /// The rule that dates a block in a slot.
    pub fn time_rule(&self, slot: Slot) -> TimeRule {
        self.rules(slot).time_rule()
    }

    /// The time of a block in `slot` on `parent`, whose leader's clock reads `clock_ms`.
    pub fn time_after(&self, parent: &Header, slot: Slot, clock_ms: UnixMs) -> BlockTime {
        self.time_rule(slot).after(parent, slot, clock_ms)
    }
}
