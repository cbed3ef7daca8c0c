//! The genesis, and the entries by which it and proposals name validators.

use serde::Deserialize;

use super::parameters::Setting;
use super::{Hash, Hex, Money, hash, list, message};

const DEFAULT_BLOCK_TRANSFERS: u32 = 24_000;

#[derive(Deserialize)]
pub(super) struct Genesis {
    pub protocol: Option<u16>,
    pub name: String,
    pub parameters: GenesisParameters,
    pub validators: Vec<Member>,
    pub accounts: Accounts,
    #[serde(default)]
    pub settings: Vec<Setting>,
}

#[derive(Deserialize)]
pub(super) struct GenesisParameters {
    pub slot_ms: u32,
    pub relay_cap_percent: Option<u32>,
    pub least_balance: Money,
    pub replay_window: u64,
    pub start_ms: u64,
    pub block_transfers: Option<u32>,
}

#[derive(Deserialize)]
pub(super) struct Member {
    pub stake: u64,
    pub entry: Entry,
}

#[derive(Clone, Deserialize)]
pub(super) struct Entry {
    pub name: String,
    pub address: String,
    pub vote_key: Hex<96>,
    pub slice_key: Hex<32>,
    pub link_key: Hex<32>,
    pub proof: Hex<96>,
}

/// What the genesis says of the accounts file.
#[derive(Deserialize)]
pub(crate) struct Accounts {
    pub count: u64,
    pub supply: Money,
    pub hash: Hex<32>,
}

fn string(text: &str) -> Vec<u8> {
    list(text.len(), text.as_bytes())
}

impl Entry {
    pub(super) fn bytes_without_proof(&self) -> Vec<u8> {
        let (name, address) = (string(&self.name), string(&self.address));
        [&name[..], &address, &self.vote_key.0, &self.slice_key.0, &self.link_key.0].concat()
    }

    pub(super) fn bytes(&self) -> Vec<u8> {
        [&self.bytes_without_proof()[..], &self.proof.0].concat()
    }

    pub(super) fn keys(&self) -> [&[u8]; 3] {
        [&self.vote_key.0, &self.slice_key.0, &self.link_key.0]
    }
}

impl Member {
    pub(super) fn bytes(&self) -> Vec<u8> {
        [&self.stake.to_le_bytes()[..], &self.entry.bytes()].concat()
    }
}

impl Genesis {
    pub(super) fn protocol(&self) -> u16 {
        self.protocol.unwrap_or(1)
    }

    pub(super) fn block_transfers(&self) -> u32 {
        self.parameters.block_transfers.unwrap_or(DEFAULT_BLOCK_TRANSFERS)
    }

    pub(super) fn chain_id(&self) -> Hash {
        let mut bytes = string(&self.name);
        bytes.extend(self.parameters.slot_ms.to_le_bytes());
        bytes.push(self.parameters.relay_cap_percent.is_some().into());
        bytes.extend(self.parameters.relay_cap_percent.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(self.parameters.least_balance.0.to_le_bytes());
        bytes.extend(self.parameters.replay_window.to_le_bytes());
        bytes.extend(self.parameters.start_ms.to_le_bytes());
        bytes.extend((self.validators.len() as u32).to_le_bytes());
        bytes.extend(self.validators.iter().flat_map(Member::bytes));
        bytes.extend(self.accounts.count.to_le_bytes());
        bytes.extend(self.accounts.supply.0.to_le_bytes());
        bytes.extend(self.accounts.hash.0);
        if !self.settings.is_empty() {
            bytes.extend(list(
                self.settings.len(),
                &Vec::from_iter(self.settings.iter().flat_map(Setting::bytes)),
            ));
        }
        let mut version = [0; 32];
        version[..2].copy_from_slice(&(self.protocol() - 1).to_le_bytes());
        if self.block_transfers() != DEFAULT_BLOCK_TRANSFERS {
            version[2] = 1;
            version[3..7].copy_from_slice(&self.block_transfers().to_le_bytes());
        }
        hash(&[&message("genesis", &version, &bytes)])
    }
}
