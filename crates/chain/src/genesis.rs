//! The genesis file, and its checks.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use blst::{BLST_ERROR, min_sig as bls};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::keys::{POSSESSION_SUITE, parse_point};
use crate::{
    Address, DEFAULT_BLOCK_LIMIT, Domain, Hash, Height, LATEST_TIME_MS, LinkKey, MAX_BLOCK_LIMIT,
    MAX_VALIDATORS, MIN_BLOCK_LIMIT, Money, MoneyError, PROTOCOL, PROTOCOLS, Parameter, ProposalError, Rules,
    SliceKey, Stake, UnixMs, ValidatorKeys, VoteKey, VoteSignature,
};

/// No genesis may let more accounts than this hold money at once.
pub const MAX_ACCOUNTS: u64 = 1 << 31;

/// The replay window of a genesis that has no reason for another: 102 s, at 400 ms a block.
pub const DEFAULT_REPLAY_WINDOW: Height = 256;

/// The replay windows that a genesis may have. In a shorter one a transfer would expire on its way to a leader. The
/// longest takes 3 GB of a validator's memory when blocks are full, and a restart reads all its blocks.
pub const REPLAY_WINDOWS: RangeInclusive<Height> = 4..=4_096;

/// With fewer blocks between snapshots, one would be gone before it could be fetched. With more, a new validator could
/// not fetch the blocks after it within a minute.
pub(crate) const SNAPSHOT_INTERVALS: RangeInclusive<Height> = 4..=128;

/// All that a client needs to check a receipt. Its hash is the chain's id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Genesis {
    /// The version of the chain's rules and formats: from 1 to 3, and 1 if it is left out. It comes before the bytes in
    /// [`Self::chain_id`], for it says how to read them.
    #[borsh(skip)]
    #[serde(default = "first_protocol")]
    pub protocol: u16,
    /// A name for people.
    pub name: String,
    /// The settings that all validators must share.
    pub parameters: Parameters,
    /// The validators. A validator's id is its place in this list.
    pub validators: Vec<Member>,
    /// Commits to the opening balances, which are in a file of their own that only validators need.
    pub accounts: Accounts,
    /// The rules of money that it sets. With none, it has no bytes for them.
    #[borsh(serialize_with = "write_unless_empty")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub settings: Vec<Parameter>,
}

fn write_unless_empty(settings: &[Parameter], writer: &mut impl std::io::Write) -> std::io::Result<()> {
    if settings.is_empty() { Ok(()) } else { borsh::to_writer(writer, settings) }
}

fn first_protocol() -> u16 {
    1
}

/// The settings that all validators must share.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Parameters {
    /// The time from one block to the next, until a proposal sets another.
    pub slot_ms: u32,
    // Off by default. Among 1,200 at full load, a cap of 400 cuts the busiest relay's upload from 2.4 to 0.84 Gbit/s
    // (computed, not measured). It is off because a cap gives weight to the number of validators, so silent small ones, or an
    // attacker with many keys, cost more slices. Set it when the largest validators' lines cannot carry their share. See
    // journal/slices.md.
    /// No relay carries more than this percentage of an equal share of the pieces. `None` follows stake alone.
    pub relay_cap_percent: Option<u32>,
    /// An account holds nothing, or at least this much. Without `max_accounts`, the supply divided by it bounds the accounts.
    #[serde(with = "crate::decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^[1-9][0-9]{0,19}$"))]
    pub least_balance: u64,
    /// A block at height `h` may hold a transfer only if `h <= expires < h + replay_window`. This bounds the ids that a
    /// validator must remember to refuse replays. It keeps its length in time when the slot's time changes.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub replay_window: Height,
    /// Where blocks' time begins, in milliseconds since 1970 (UTC). It should be shortly before the launch.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub start_ms: UnixMs,
    /// The most transfers that a block may hold: 24,000 if it is left out, and always in protocol 1.
    #[borsh(skip)]
    #[serde(default = "default_block_transfers", skip_serializing_if = "is_default_block_transfers")]
    pub block_transfers: u32,
}

pub(crate) fn default_block_transfers() -> u32 {
    DEFAULT_BLOCK_LIMIT as u32
}

fn is_default_block_transfers(limit: &u32) -> bool {
    *limit == default_block_transfers()
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            slot_ms: crate::DEFAULT_SLOT_MS,
            relay_cap_percent: None,
            least_balance: 1,
            replay_window: DEFAULT_REPLAY_WINDOW,
            start_ms: 0,
            block_transfers: default_block_transfers(),
        }
    }
}

/// A validator and its stake.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Member {
    /// Its voting weight.
    pub stake: Stake,
    /// What it published.
    pub entry: Entry,
}

/// What a validator publishes to join a launch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Entry {
    /// A name for people.
    pub name: String,
    /// Where other validators reach it over UDP, as `host:port`.
    pub address: String,
    /// Checks its votes.
    pub vote_key: VoteKey,
    /// Checks its slices.
    pub slice_key: SliceKey,
    /// Authenticates its links.
    pub link_key: LinkKey,
    /// The vote key's signature over the fields above. It proves possession, without which one validator could
    /// choose a key that cancels the others' and sign for them all.
    pub proof: VoteSignature,
}

impl Entry {
    /// Signs an entry for `keys`.
    pub fn new(keys: &ValidatorKeys, name: String, address: String, link_key: LinkKey) -> Self {
        let (vote_key, slice_key) = (keys.vote_key(), keys.slice_key());
        let mut entry = Self { name, address, vote_key, slice_key, link_key, proof: VoteSignature([0; 96]) };
        entry.proof = VoteSignature(keys.vote.sign(&entry.message(), POSSESSION_SUITE, &[]).serialize());
        entry
    }

    /// Whether the holder of the vote key signed this entry.
    pub fn is_signed(&self) -> bool {
        let (Ok(key), Some(proof)) = (bls::PublicKey::uncompress(&self.vote_key.0), parse_point(&self.proof))
        else {
            return false;
        };
        proof.verify(true, &self.message(), POSSESSION_SUITE, &[], &key, true) == BLST_ERROR::BLST_SUCCESS
    }

    /// No two of these may be the same, in one committee.
    pub(crate) fn keys(&self) -> [&[u8]; 3] {
        [&self.vote_key.0, &self.slice_key.0, &self.link_key.0]
    }

    fn message(&self) -> Vec<u8> {
        borsh::to_vec(&(&self.name, &self.address, self.vote_key, self.slice_key, self.link_key))
            .expect("writing to memory cannot fail")
    }
}

/// One opening balance. The accounts file is a run of these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    /// The account.
    pub address: Address,
    /// What it holds at genesis.
    pub balance: u64,
}

impl Allocation {
    /// Its size in the accounts file.
    pub const BYTES: usize = 40;
}

/// A commitment to the opening balances.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Accounts {
    /// How many there are.
    pub count: u64,
    /// Their sum, which only an issuer changes.
    #[serde(with = "crate::decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$"))]
    pub supply: u64,
    /// The SHA-256 of the accounts file.
    pub hash: Hash,
}

impl Accounts {
    /// Commits to `allocations`.
    pub fn of(allocations: impl IntoIterator<Item = Allocation>) -> Result<Self, GenesisError> {
        let (mut count, mut supply, mut hasher) = (0, 0u64, Sha256::new());
        for Allocation { address, balance } in allocations {
            count += 1;
            supply = supply.checked_add(balance).ok_or(GenesisError::Supply)?;
            hasher.update(address.0);
            hasher.update(balance.to_le_bytes());
        }
        Ok(Self { count, supply, hash: Hash(hasher.finalize().into()) })
    }
}

/// Why a genesis defines no chain.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    /// Not the JSON of a genesis.
    #[error("this is not a genesis file ({0}); get a fresh copy from whoever launched the chain")]
    Syntax(#[from] serde_json::Error),
    /// Of another version.
    #[error(
        "this chain is of protocol version {0}, and this program knows only versions 1 to {PROTOCOL}; upgrade it, or get one that is made for this chain"
    )]
    Protocol(u16),
    /// It sets what its protocol does not have.
    #[error(transparent)]
    Settings(ProposalError),
    /// Too few or too many validators.
    #[error("a genesis must list from 1 to {MAX_VALIDATORS} validators, and this one lists {0}")]
    Size(usize),
    /// A stake of zero, or too much in all.
    #[error("every validator needs some stake, and the total must be below 2^53")]
    Stake,
    /// The balances overflow.
    #[error("the opening balances must add up to less than 2^64")]
    Supply,
    /// A parameter is out of range.
    #[error("slot_ms must be from 50 to 60000, and relay_cap_percent, if given, at least 100")]
    Parameters,
    /// The replay window is out of range.
    #[error(
        "replay_window must be from {least} to {most} blocks, and is {0}: in a shorter one transfers expire on their way \
         to a leader, and a longer one holds more ids than a validator can be asked to remember",
        least = REPLAY_WINDOWS.start(), most = REPLAY_WINDOWS.end()
    )]
    ReplayWindow(Height),
    /// The block limit is out of range.
    #[error(
        "block_transfers must be from {MIN_BLOCK_LIMIT} to {MAX_BLOCK_LIMIT}, or {DEFAULT_BLOCK_LIMIT} in protocol 1, and is {0}"
    )]
    BlockLimit(u32),
    /// The start is no date.
    #[error("start_ms must be in milliseconds since 1970, and before the year 10000")]
    Start,
    /// The least balance does not bound the accounts, or the opening balances cannot all reach it.
    #[error(
        "least_balance must be at least 1, and the supply divided by it from the number of accounts to 2^31, unless max_accounts is set and holds them all"
    )]
    LeastBalance,
    /// The settings do not hold together.
    #[error(transparent)]
    Money(#[from] MoneyError),
    /// Two validators share a key.
    #[error("validator {0:?} shares a key with another; each must make its own keys")]
    SharedKey(String),
    /// A bad proof of possession.
    #[error("the entry of validator {0:?} is not signed by its vote key; ask it for its entry again")]
    Possession(String),
}

impl Genesis {
    /// Parses a genesis file. Its version is read first, for another version may have other fields.
    pub fn from_json(json: &[u8]) -> Result<Self, GenesisError> {
        #[derive(Deserialize)]
        struct Versioned {
            #[serde(default = "first_protocol")]
            protocol: u16,
        }
        let Versioned { protocol } = serde_json::from_slice(json)?;
        let genesis: Self =
            serde_json::from_slice(json).map_err(|error| match PROTOCOLS.contains(&protocol) {
                true => GenesisError::Syntax(error),
                false => GenesisError::Protocol(protocol),
            })?;
        genesis.check_version().map(|()| genesis)
    }

    fn check_version(&self) -> Result<(), GenesisError> {
        match Rules::of_genesis(self).check_readable(true, &self.settings) {
            Ok(()) if self.protocol > 0 => Ok(()),
            Err(error @ ProposalError::UnknownParameter) => Err(GenesisError::Settings(error)),
            _ => Err(GenesisError::Protocol(self.protocol)),
        }
    }

    /// The chain's id, which every signature binds.
    pub fn chain_id(&self) -> Hash {
        let mut version = Hash::ZERO;
        version.0[..2].copy_from_slice(&self.protocol.wrapping_sub(1).to_le_bytes());
        if !is_default_block_transfers(&self.parameters.block_transfers) {
            version.0[2] = 1;
            version.0[3..7].copy_from_slice(&self.parameters.block_transfers.to_le_bytes());
        }
        Domain::Genesis.hash(&version, self)
    }

    pub(crate) fn money(&self) -> Result<Money, MoneyError> {
        Money::of_genesis(self.protocol, self.parameters.least_balance, &self.settings)
    }

    pub(crate) fn check_shape(&self) -> Result<(), GenesisError> {
        self.check_version()?;
        if !(1..=MAX_VALIDATORS).contains(&self.validators.len()) {
            return Err(GenesisError::Size(self.validators.len()));
        }
        let total: u128 = self.validators.iter().map(|member| u128::from(member.stake)).sum();
        if total >= 1 << 53 || self.validators.iter().any(|member| member.stake == 0) {
            return Err(GenesisError::Stake);
        }
        let Parameters { slot_ms, relay_cap_percent, replay_window, start_ms, block_transfers, .. } =
            self.parameters;
        if !crate::SLOT_TIMES_MS.contains(&slot_ms) || relay_cap_percent.is_some_and(|cap| cap < 100) {
            return Err(GenesisError::Parameters);
        }
        if !REPLAY_WINDOWS.contains(&replay_window) {
            return Err(GenesisError::ReplayWindow(replay_window));
        }
        if !(MIN_BLOCK_LIMIT..=MAX_BLOCK_LIMIT).contains(&(block_transfers as usize))
            || Rules::of_genesis(self).predates_epochs() && !is_default_block_transfers(&block_transfers)
        {
            return Err(GenesisError::BlockLimit(block_transfers));
        }
        if start_ms > LATEST_TIME_MS {
            return Err(GenesisError::Start);
        }
        let cap = self.money()?.max_accounts.map_or(u64::MAX, u64::from);
        let fundable = self.accounts.supply.checked_div(self.parameters.least_balance);
        if !fundable.is_some_and(|most| (self.accounts.count..=MAX_ACCOUNTS).contains(&most.min(cap))) {
            return Err(GenesisError::LeastBalance);
        }
        let mut keys = HashSet::<&[u8]>::new();
        for Member { entry, .. } in &self.validators {
            if !entry.keys().into_iter().all(|key| keys.insert(key)) {
                return Err(GenesisError::SharedKey(entry.name.clone()));
            }
        }
        Ok(())
    }
}
