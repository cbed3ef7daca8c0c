//! A chain's money, as a node's status gives it.

use serde::{Deserialize, Serialize};
use tidewater_chain::{Address, Currency, Money};
use utoipa::ToSchema;

/// A number of units, which JSON has as a decimal string.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$")]
pub struct Amount(#[serde(with = "tidewater_chain::decimal")] pub u64);

/// The totals after a node's last final block, and the rules that the next obeys. It is the node's word: the epochs prove the rules.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoneyStatus {
    /// The sum of all balances.
    pub supply: Amount,
    /// How many accounts hold money.
    pub accounts: u64,
    /// What each transfer costs its sender, besides the amount.
    pub fee: Amount,
    /// Who gets the fees.
    pub fee_account: Option<Address>,
    /// The most that the fee can ever be.
    pub max_fee: Option<Amount>,
    /// The account from which a transfer mints, and to which one burns.
    pub issuer: Option<Address>,
    /// Nothing is minted beyond this supply.
    pub max_supply: Option<Amount>,
    /// An account holds nothing, or at least this much.
    pub least_balance: Amount,
    /// No transfer raises the number of accounts beyond this.
    pub max_accounts: Option<u32>,
    /// What a unit is.
    pub currency: Option<Currency>,
    /// The account that can freeze and thaw others. It is left out if there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guardian: Option<Address>,
}

impl MoneyStatus {
    /// That of a ledger with this `supply` in so many `accounts`, under the rules `money`.
    pub fn new(money: &Money, supply: u64, accounts: usize) -> Self {
        Self {
            supply: Amount(supply),
            accounts: accounts as u64,
            fee: Amount(money.fee),
            fee_account: money.fee_account,
            max_fee: money.max_fee.map(Amount),
            issuer: money.issuer,
            max_supply: money.max_supply.map(Amount),
            least_balance: Amount(money.least_balance),
            max_accounts: money.max_accounts,
            currency: money.currency,
            guardian: money.guardian,
        }
    }
}

/// An account that has sent many of the transfers in the latest blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BusySender {
    /// The account.
    pub address: Address,
    /// How many. Large blocks are only sampled.
    pub transfers: u64,
    /// Its share of all, rounded down.
    pub percent: u8,
}
