//! The genesis: who validates, with what stake and keys, and who leads when.

use anyhow::{Context, Result, ensure};
use blst::{BLST_ERROR, min_sig};
use rayon::prelude::*;
use serde::Deserialize;

use super::{Hash, Hex, Money, hash, message};

const SLOTS_PER_WINDOW: u64 = 4;
const DEFAULT_BLOCK_TRANSFERS: u32 = 24_000;
const VOTE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

#[derive(Deserialize)]
struct Genesis {
    protocol: Option<u16>,
    name: String,
    parameters: Parameters,
    validators: Vec<Member>,
    accounts: Accounts,
}

#[derive(Deserialize)]
struct Parameters {
    slot_ms: u32,
    relay_cap_percent: Option<u32>,
    least_balance: Money,
    replay_window: u64,
    start_ms: u64,
    block_transfers: Option<u32>,
}

#[derive(Deserialize)]
struct Member {
    stake: u64,
    entry: Entry,
}

#[derive(Deserialize)]
struct Entry {
    name: String,
    address: String,
    vote_key: Hex<96>,
    slice_key: Hex<32>,
    link_key: Hex<32>,
    proof: Hex<96>,
}

/// What the genesis says of the accounts file.
#[derive(Deserialize)]
pub(crate) struct Accounts {
    pub count: u64,
    pub supply: Money,
    pub hash: Hex<32>,
}

fn string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_le_bytes(), text.as_bytes()].concat()
}

impl Entry {
    fn bytes_without_proof(&self) -> Vec<u8> {
        let (name, address) = (string(&self.name), string(&self.address));
        [&name[..], &address, &self.vote_key.0, &self.slice_key.0, &self.link_key.0].concat()
    }

    fn proven_key(&self) -> Option<min_sig::PublicKey> {
        let key = min_sig::PublicKey::uncompress(&self.vote_key.0).ok()?;
        bls_holds(&self.proof, &self.bytes_without_proof(), POSSESSION_TAG, &key).then_some(key)
    }
}

impl Genesis {
    fn protocol(&self) -> u16 {
        self.protocol.unwrap_or(1)
    }

    fn block_transfers(&self) -> u32 {
        self.parameters.block_transfers.unwrap_or(DEFAULT_BLOCK_TRANSFERS)
    }

    fn chain_id(&self) -> Hash {
        let mut bytes = string(&self.name);
        bytes.extend(self.parameters.slot_ms.to_le_bytes());
        bytes.push(self.parameters.relay_cap_percent.is_some().into());
        bytes.extend(self.parameters.relay_cap_percent.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(self.parameters.least_balance.0.to_le_bytes());
        bytes.extend(self.parameters.replay_window.to_le_bytes());
        bytes.extend(self.parameters.start_ms.to_le_bytes());
        bytes.extend((self.validators.len() as u32).to_le_bytes());
        for Member { stake, entry } in &self.validators {
            bytes.extend(stake.to_le_bytes());
            bytes.extend(entry.bytes_without_proof());
            bytes.extend(entry.proof.0);
        }
        bytes.extend(self.accounts.count.to_le_bytes());
        bytes.extend(self.accounts.supply.0.to_le_bytes());
        bytes.extend(self.accounts.hash.0);
        let mut version = [0; 32];
        version[..2].copy_from_slice(&(self.protocol() - 1).to_le_bytes());
        if self.block_transfers() != DEFAULT_BLOCK_TRANSFERS {
            version[2] = 1;
            version[3..7].copy_from_slice(&self.block_transfers().to_le_bytes());
        }
        hash(&[&message("genesis", &version, &bytes)])
    }
}

fn bls_holds(signature: &Hex<96>, message: &[u8], tag: &[u8], key: &min_sig::PublicKey) -> bool {
    signature.0[0] & 0xe0 == 0
        && min_sig::Signature::deserialize(&signature.0)
            .is_ok_and(|point| point.verify(true, message, tag, &[], key, true) == BLST_ERROR::BLST_SUCCESS)
}

pub(crate) struct Committee {
    pub chain: Hash,
    pub protocol: u16,
    pub slot_ms: u32,
    pub least_balance: u64,
    pub replay_window: u64,
    pub start_ms: u64,
    pub block_transfers: usize,
    pub accounts: Accounts,
    pub stakes: Vec<u64>,
    pub total_stake: u64,
    pub(super) slice_keys: Vec<[u8; 32]>,
    vote_keys: Vec<min_sig::PublicKey>,
}

impl Committee {
    pub(crate) fn from_genesis(json: &[u8]) -> Result<Committee> {
        let genesis: Genesis = serde_json::from_slice(json)?;
        ensure!(matches!(genesis.protocol(), 1 | 2), "the genesis is not of protocol version 1 or 2");
        let members = &genesis.validators;
        let total_stake = members.iter().fold(0, |sum: u64, member| sum.saturating_add(member.stake));
        ensure!((1..1 << 53).contains(&total_stake), "the total stake is out of range");
        let vote_keys: Option<_> = members.par_iter().map(|member| member.entry.proven_key()).collect();
        Ok(Committee {
            chain: genesis.chain_id(),
            protocol: genesis.protocol(),
            slot_ms: genesis.parameters.slot_ms,
            least_balance: genesis.parameters.least_balance.0,
            replay_window: genesis.parameters.replay_window,
            start_ms: genesis.parameters.start_ms,
            block_transfers: genesis.block_transfers() as usize,
            stakes: members.iter().map(|member| member.stake).collect(),
            total_stake,
            slice_keys: members.iter().map(|member| member.entry.slice_key.0).collect(),
            vote_keys: vote_keys.context("a validator does not prove possession of its vote key")?,
            accounts: genesis.accounts,
        })
    }

    /// The stake of the validators that `counts` picks.
    pub(crate) fn stake_of(&self, counts: impl Fn(usize) -> bool) -> u64 {
        self.stakes.iter().enumerate().filter(|(id, _)| counts(*id)).map(|(_, stake)| stake).sum()
    }

    pub(crate) fn reaches(&self, stake: u64, percent: u64) -> bool {
        stake * 100 >= self.total_stake * percent
    }

    pub(crate) fn exceeds(&self, stake: u64, percent: u64) -> bool {
        stake * 100 > self.total_stake * percent
    }

    pub(crate) fn leader(&self, slot: u64) -> usize {
        let draw = hash(&[&message("leader", &self.chain, &slot.div_ceil(SLOTS_PER_WINDOW).to_le_bytes())]);
        let point = u128::from_le_bytes(std::array::from_fn(|i| draw[i])) % u128::from(self.total_stake);
        let mut sum = 0;
        let at_or_below_point = self.stakes.iter().take_while(|stake| {
            sum += u128::from(**stake);
            sum <= point
        });
        at_or_below_point.count()
    }

    /// Whether `signature` is the sum of these validators' signatures of `message`.
    pub(super) fn signed(
        &self,
        voters: impl Iterator<Item = usize>,
        message: &[u8],
        signature: &Hex<96>,
    ) -> bool {
        let keys: Option<Vec<_>> = voters.map(|id| self.vote_keys.get(id)).collect();
        keys.and_then(|keys| min_sig::AggregatePublicKey::aggregate(&keys, false).ok())
            .is_some_and(|sum| bls_holds(signature, message, VOTE_TAG, &sum.to_public_key()))
    }
}
