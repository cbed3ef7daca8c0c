//! The rules of one epoch. Only this file knows what each version of the protocol changes.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{
    DEFAULT_BLOCK_LIMIT, Genesis, Height, Launch, MAX_BLOCK_LIMIT, MIN_BLOCK_LIMIT, Parameter, Parameters,
    ProposalError, TimeRule, UnixMs,
};

/// The version of the chain's rules and formats that a new chain gets. Links have versions of their own.
pub const PROTOCOL: u16 = 3;

/// The versions that this build knows.
pub const PROTOCOLS: RangeInclusive<u16> = 1..=PROTOCOL;

/// What the blocks of an epoch obey, besides the rules of [`Money`](crate::Money).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rules {
    /// The version, for display. To act on it, ask one of the questions below.
    pub protocol: u16,
    /// The most transfers that a block may hold.
    pub block_transfers: u32,
    /// The time from one block to the next.
    pub slot_ms: u32,
    /// Where the chain's time begins. See [`Parameters::start_ms`].
    pub start_ms: UnixMs,
    /// How far above a block a transfer in it may expire. It lasts as long as the genesis's. Near a boundary, ask
    /// [`Chain::last_expiry`](crate::Chain::last_expiry).
    pub replay_window: Height,
    /// What its spans follow from.
    pub launch: Launch,
}

impl Rules {
    pub(crate) fn of_genesis(genesis: &Genesis) -> Self {
        let Parameters { block_transfers, slot_ms, start_ms, replay_window, .. } = genesis.parameters;
        let launch = Launch::new(&genesis.parameters, chooses_slot_time(genesis.protocol));
        Self { protocol: genesis.protocol, block_transfers, slot_ms, start_ms, replay_window, launch }
    }

    /// The rules after a proposal with these `settings`, if a reader of this build can follow them.
    pub(crate) fn after(&self, settings: &[Parameter]) -> Result<Self, ProposalError> {
        let mut next = *self;
        for setting in settings {
            match *setting {
                Parameter::Protocol(version) => next.protocol = version,
                Parameter::BlockTransfers(limit) => next.block_transfers = limit,
                Parameter::SlotMs(_) if !self.chooses_slot_time() => return Err(ProposalError::FixedSlot),
                Parameter::SlotMs(slot_ms) if !self.slot_times_ms().contains(&slot_ms) => {
                    return Err(ProposalError::SlotTime(slot_ms, self.slot_times_ms()));
                }
                Parameter::SlotMs(slot_ms) => {
                    (next.slot_ms, next.replay_window) = (slot_ms, self.launch.replay_window(slot_ms));
                }
                _ => {}
            }
        }
        next.check_readable(next.protocol > self.protocol, settings)?;
        if next.protocol < self.protocol || next.predates_epochs() {
            Err(ProposalError::OldProtocol)
        } else if !(MIN_BLOCK_LIMIT..=MAX_BLOCK_LIMIT).contains(&next.block_limit()) {
            Err(ProposalError::BlockLimit(next.block_transfers))
        } else {
            Ok(next)
        }
    }

    /// Checks that this build knows the version of proofs, and that only a later protocol has `settings` that it would skip.
    /// A protocol that `is_raised` is its own version of proofs, unless they name another.
    pub(crate) fn check_readable(
        &self,
        is_raised: bool,
        settings: &[Parameter],
    ) -> Result<(), ProposalError> {
        let named =
            settings.iter().find_map(|it| if let Parameter::Proofs(it) = *it { Some(it) } else { None });
        if self.is_known()
            && settings.iter().any(|it| matches!(it, Parameter::Proofs(_) | Parameter::Extension(_)))
        {
            Err(ProposalError::UnknownParameter)
        } else if named.or(is_raised.then_some(self.protocol)).is_some_and(|proofs| proofs > PROTOCOL) {
            Err(ProposalError::NewProtocol(self.protocol))
        } else {
            Ok(())
        }
    }

    /// Whether this build can execute their blocks. Otherwise it can only check proofs of them.
    pub fn is_known(&self) -> bool {
        PROTOCOLS.contains(&self.protocol)
    }

    pub(crate) fn require_known(&self) -> Result<(), ProposalError> {
        self.is_known().then_some(()).ok_or(ProposalError::NewProtocol(self.protocol))
    }

    /// The time from one block to the next: Δ_block.
    pub fn slot_time(&self) -> Duration {
        Duration::from_millis(self.slot_ms.into())
    }

    /// How many whole slots pass in `span`, and so the most blocks.
    pub fn slots_in(&self, span: Duration) -> Height {
        (span.as_millis() / u128::from(self.slot_ms)).try_into().unwrap_or(Height::MAX)
    }

    /// How long so many `slots` take, and so the least time for as many blocks.
    pub fn time_of(&self, slots: Height) -> Duration {
        Duration::from_millis(slots.saturating_mul(self.slot_ms.into()))
    }

    /// The most transfers that a block may hold, and that its leader may propose.
    pub fn block_limit(&self) -> usize {
        self.block_transfers as usize
    }

    /// What queues of transfers are measured in. A chain with small blocks still takes a burst.
    pub fn full_block(&self) -> usize {
        self.block_limit().max(DEFAULT_BLOCK_LIMIT)
    }

    /// How blocks are dated.
    pub fn time_rule(&self) -> TimeRule {
        TimeRule { protocol: self.protocol, slot_ms: self.slot_ms, start_ms: self.start_ms }
    }
}

/// [`Rules::predates_epochs`], for one who has only the version.
pub fn predates_epochs(protocol: u16) -> bool {
    protocol < 2
}

/// [`Rules::chooses_slot_time`], for one who has only the version.
pub fn chooses_slot_time(protocol: u16) -> bool {
    protocol >= 3
}

/// Whether a genesis of this version, or the proposal that ends an epoch of it, may name a guardian.
pub(crate) fn allows_guardian(protocol: u16) -> bool {
    protocol >= 3
}

/// What the versions differ in.
impl Rules {
    /// Whether the proposal that ends this epoch may set the slot's time.
    pub fn chooses_slot_time(&self) -> bool {
        chooses_slot_time(self.protocol)
    }

    /// Whether these are the rules of release 0.1.0, which knows no epochs, no settings and no other block limit. Only a chain's
    /// first epoch can have them.
    pub fn predates_epochs(&self) -> bool {
        predates_epochs(self.protocol)
    }

    /// Whether the change that this epoch announces commits to the root of all earlier headers.
    pub fn commits_to_history(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether a snapshot's pages of accounts also end at fixed numbers, so that a new account shifts only a few of them.
    pub fn anchors_pages(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether a block may hold runs of [halves](crate::halves).
    pub fn allows_halves(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether a block may hold a payment with a [nonce](crate::Payment::nonce). To earlier rules it expires too far ahead.
    pub fn allows_nonces(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether the archive codes this epoch's volumes into equal shards, and not into one share for each member.
    pub fn archives_in_shards(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether a block is invalid if a transfer from the fee account opens an account beyond `max_accounts`.
    pub fn caps_fee_sweeps(&self) -> bool {
        self.protocol >= 3
    }
}
