//! The rules of money in each of a plan's epochs.

use rand::Rng;
use tidewater_chain::testing::{BALANCE, account_key};
use tidewater_chain::{Chain, Issuer, Parameter};

use crate::pick;

/// These accounts are not rich, so no transfer of theirs is owed. The second issuer has a balance, which is then frozen.
const FEE_ACCOUNTS: [u64; 2] = [9, 6];
const ISSUERS: [u64; 2] = [8, 7];
/// They take turns, epoch by epoch.
pub(super) const GUARDIANS: [usize; 2] = [5, 4];
const MAX_FEE: u64 = 5;

/// The default sets none.
#[derive(Debug, Clone, Default, PartialEq)]
pub(super) struct MoneyPlan {
    /// For each epoch.
    fees: Vec<u64>,
    max_supply: Option<u64>,
    max_accounts: u32,
    pub(super) has_guardian: bool,
}

impl MoneyPlan {
    pub(super) fn draw(rng: &mut impl Rng) -> Self {
        Self {
            fees: Vec::from_iter((0..4).map(|_| pick(rng, &[0, 1, 1, 2, MAX_FEE]))),
            max_supply: pick(rng, &[None, Some(6 * BALANCE + 60), Some(1 << 63)]),
            max_accounts: pick(rng, &[8, 9, 100]),
            has_guardian: false,
        }
    }

    /// What the proposal after the latest epoch of `chain` sets, or with no chain, a genesis of this `protocol`.
    pub(super) fn settings(&self, protocol: u16, chain: Option<&Chain>) -> Vec<Parameter> {
        let epoch = chain.map_or(0, |it| it.latest_epoch().number as usize + 1);
        let Some(&fee) = self.fees.get(epoch) else { return Vec::new() };
        let mut settings =
            vec![Parameter::Fee(fee), Parameter::FeeAccount(account_key(FEE_ACCOUNTS[epoch / 2]).address())];
        if epoch == 0 {
            settings.extend([Parameter::MaxFee(MAX_FEE), Parameter::MaxAccounts(self.max_accounts)]);
        }
        if let Some((most, key)) = self.max_supply.zip(ISSUERS.get(epoch).copied().map(account_key)) {
            let issuer = match chain {
                Some(chain) => Issuer::consenting(&chain.id(), &chain.latest_epoch().hash, &key),
                None => Issuer { address: key.address(), consent: None },
            };
            settings.extend([Parameter::Issuer(issuer), Parameter::MaxSupply(most)]);
        }
        if self.has_guardian && chain.map_or(protocol, |it| it.latest_epoch().rules.protocol) >= 3 {
            settings.push(Parameter::Guardian(account_key(GUARDIANS[epoch % 2] as u64).address()));
        }
        settings
    }
}
