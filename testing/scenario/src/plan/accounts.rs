//! The numbered accounts of a run. The load uses the first ones, and the probes a few more.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_chain::{AccountKey, Accounts, Address, Allocation, Issuer, MAX_ACCOUNTS, Parameter};

use crate::scenario::Scenario;
use crate::{files, seed};

/// The least balance of a chain whose load opens no accounts.
const LEAST_BALANCE: u64 = 1_000_000_000;

/// What every account holds at genesis, fees aside: the least, and more above it than the busiest sender can spend.
pub const BALANCE: u64 = LEAST_BALANCE + 10_000_000_000;

/// How many accounts beyond the load's are kept for probes that overspend.
pub const SPARE: u64 = 256;

/// How many accounts are funded for floods that need money.
pub const ATTACKERS: u64 = 20_000;

/// The least that an account may hold, short of nothing. Opening one costs that much, so a load that opens accounts
/// needs it smaller: each sender can then open a hundred. With very many accounts it rises, as a genesis requires.
pub fn least_balance(scenario: &Scenario) -> u64 {
    let usual = if scenario.new_receivers { LEAST_BALANCE / 10 } else { LEAST_BALANCE };
    let supply = (scenario.accounts + SPARE + ATTACKERS).saturating_mul(balance(scenario));
    usual.max(supply.div_ceil(MAX_ACCOUNTS))
}

/// What every account holds at genesis, with enough for the fees of the whole load.
pub fn balance(scenario: &Scenario) -> u64 {
    BALANCE + max_fee(scenario) * scenario.transfers() as u64
}

fn max_fee(scenario: &Scenario) -> u64 {
    scenario.fee_in(scenario.committee_changes.into())
}

/// Where the fees go, if there are ever any. It opens with nothing, and is paid nothing else.
pub fn fee_account(scenario: &Scenario) -> Option<Address> {
    (max_fee(scenario) > 0).then(|| AccountKey::from_seed(&seed::secret(scenario.seed, "fees", 0)).address())
}

/// The issuer, if there is one.
pub fn issuer(scenario: &Scenario) -> Option<Address> {
    scenario.issuer.map(|number| key(scenario.seed, number).address())
}

/// What the genesis says of money.
pub(super) fn settings(scenario: &Scenario) -> Vec<Parameter> {
    let fees = fee_account(scenario).map(|it| {
        [Parameter::Fee(scenario.fee), Parameter::FeeAccount(it), Parameter::MaxFee(max_fee(scenario))]
    });
    let issuance = issuer(scenario).map(|address| {
        [
            Parameter::Issuer(Issuer { address, consent: None }),
            Parameter::MaxSupply(u64::MAX),
            Parameter::MaxAccounts(1 << 30),
        ]
    });
    fees.into_iter().chain(issuance).flatten().collect()
}

/// The key of a flood's account. Those numbered from [`ATTACKERS`] on hold nothing at genesis.
pub fn attacker_key(seed: u64, number: u64) -> AccountKey {
    AccountKey::from_seed(&attacker_seed(seed, number))
}

/// What that key is made from.
pub fn attacker_seed(seed: u64, number: u64) -> [u8; 32] {
    seed::secret(seed, "attacker", number)
}

/// The key of an account.
pub fn key(seed: u64, number: u64) -> AccountKey {
    AccountKey::from_seed(&secret(seed, number))
}

/// The Ed25519 seed of that key.
pub fn secret(seed: u64, number: u64) -> [u8; 32] {
    seed::secret(seed, "account", number)
}

/// Funds the load's accounts, the spare ones and any that floods need, and writes the accounts file.
pub(super) fn write(path: &Path, scenario: &Scenario) -> Result<Accounts> {
    let attackers = if scenario.floods.iter().any(|flood| flood.needs_funds()) { ATTACKERS } else { 0 };
    let keys = (0..scenario.accounts + SPARE).into_par_iter().map(|number| key(scenario.seed, number));
    let keys = keys.chain((0..attackers).into_par_iter().map(|number| attacker_key(scenario.seed, number)));
    let allocations: Vec<_> =
        keys.map(|key| Allocation { address: key.address(), balance: balance(scenario) }).collect();
    let mut bytes = Vec::with_capacity(allocations.len() * Allocation::BYTES);
    allocations.iter().try_for_each(|allocation| borsh::to_writer(&mut bytes, allocation))?;
    files::write(path, bytes)?;
    Ok(Accounts::of(allocations)?)
}

/// The addresses in an accounts file, by number.
pub fn addresses(path: &Path) -> Result<Vec<Address>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.chunks_exact(Allocation::BYTES).filter_map(<[u8]>::first_chunk).copied().map(Address).collect())
}
