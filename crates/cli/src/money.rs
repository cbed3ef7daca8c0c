//! The options that set the rules of money, and amounts as people type and read them.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use tidewater_api::{Amount, MoneyStatus};
use tidewater_chain::{Address, Currency, Issuer, Parameter, parse_amount};

use crate::keys::parse_receiver;

/// What both a genesis and a proposal can set. Amounts are in the smallest unit.
#[derive(clap::Args)]
pub(crate) struct Rules {
    /// What each transfer costs its sender, in the smallest unit. It needs a fee account and a most fee
    #[arg(long, value_name = "AMOUNT", help_heading = "Money")]
    fee: Option<u64>,
    /// Who gets the fees
    #[arg(long, value_name = "ADDRESS", value_parser = parse_receiver, help_heading = "Money")]
    fee_account: Option<Address>,
    /// The most that the fee can ever be. It can be set only once
    #[arg(long, value_name = "AMOUNT", help_heading = "Money")]
    max_fee: Option<u64>,
    /// The supply beyond which the issuer cannot mint
    #[arg(long, value_name = "AMOUNT", help_heading = "Money")]
    max_supply: Option<u64>,
    /// The most accounts that may hold money. Each takes about 75 bytes of memory [default, where one is needed: 67 million, or twice a larger genesis's]
    #[arg(long, value_name = "N", help_heading = "Money")]
    pub(crate) max_accounts: Option<u32>,
    /// The code by which amounts are shown and may be typed, such as USD. It can be set only once
    #[arg(long, value_name = "CODE", requires = "decimals", help_heading = "Money")]
    currency: Option<String>,
    /// How many of an amount's digits are decimals, such as 2 if the smallest unit is a cent
    #[arg(long, value_name = "N", requires = "currency", help_heading = "Money")]
    decimals: Option<u8>,
    /// The account that can freeze and thaw any other. It needs protocol 3
    #[arg(long, value_name = "ADDRESS", value_parser = parse_receiver, help_heading = "Money")]
    guardian: Option<Address>,
}

/// So many accounts take about 5 GB of a validator's memory.
const DEFAULT_MAX_ACCOUNTS: u32 = 1 << 26;

/// For a chain that opens with so many `accounts`.
pub(crate) fn default_max_accounts(accounts: usize) -> u32 {
    match accounts as u64 {
        many if many > DEFAULT_MAX_ACCOUNTS.into() => (2 * many).min(tidewater_chain::MAX_ACCOUNTS) as u32,
        _ => DEFAULT_MAX_ACCOUNTS,
    }
}

impl Rules {
    pub(crate) fn currency(&self) -> Result<Option<Currency>> {
        let given = self.currency.as_ref().zip(self.decimals);
        given.map(|(code, decimals)| Currency::new(code, decimals).context(Currency::RULE)).transpose()
    }

    /// In the order of their tags. They bound the accounts at `cap`, unless they name another bound.
    pub(crate) fn settings(&self, issuer: Option<Issuer>, cap: Option<u32>) -> Result<Vec<Parameter>> {
        let settings = [
            self.fee.map(Parameter::Fee),
            self.fee_account.map(Parameter::FeeAccount),
            self.max_fee.map(Parameter::MaxFee),
            issuer.map(Parameter::Issuer),
            self.max_supply.map(Parameter::MaxSupply),
            self.max_accounts.or(cap).map(Parameter::MaxAccounts),
            self.currency()?.map(Parameter::Currency),
            self.guardian.map(Parameter::Guardian),
        ];
        Ok(settings.into_iter().flatten().collect())
    }
}

/// The rules of a new chain.
#[derive(clap::Args)]
pub(crate) struct FirstRules {
    #[command(flatten)]
    pub(crate) rules: Rules,
    /// The account from which a transfer mints, and to which one burns. It needs a most supply
    #[arg(long, value_name = "ADDRESS", value_parser = parse_receiver, help_heading = "Money")]
    pub(crate) issuer: Option<Address>,
}

impl FirstRules {
    pub(crate) fn settings(&self, needs_cap: bool, cap: u32) -> Result<Vec<Parameter>> {
        let issuer = self.issuer.map(|address| Issuer { address, consent: None });
        self.rules.settings(issuer, (needs_cap || issuer.is_some()).then_some(cap))
    }
}

/// An amount as it was typed. What one with a currency means depends on the chain.
#[derive(Clone)]
pub(crate) struct TypedAmount(String);

impl std::str::FromStr for TypedAmount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse::<NonZeroU64>() {
            Ok(units) => Ok(Self(units.to_string())),
            Err(_) if Currency::new(&code_in(text).to_uppercase(), 0).is_some() && code_in(text) != text => {
                Ok(Self(text.to_owned()))
            }
            Err(_) => Err(
                "expected a whole number from 1 to 2^64 - 1, or a sum with its currency, such as \"12.50 USD\"",
            ),
        }
    }
}

fn code_in(amount: &str) -> &str {
    amount.trim_start_matches(|it: char| !it.is_ascii_alphabetic())
}

impl TypedAmount {
    pub(crate) fn units(&self, currency: Option<Currency>) -> Result<u64> {
        let units = parse_amount(&self.0, currency).context("invalid value for --amount")?;
        NonZeroU64::new(units).map(NonZeroU64::get).context("the amount is zero")
    }
}

/// Such as `1250 (12.50 USD)`, so that the whole number keeps its place on every chain.
pub(crate) fn shown(units: impl Into<u128>, currency: Option<Currency>) -> String {
    let units = units.into();
    currency.map_or(units.to_string(), |currency| format!("{units} ({})", currency.format(units)))
}

/// Lines for `tidewater status`.
pub(crate) fn describe_money(money: &MoneyStatus) -> Vec<String> {
    let show = |amount: Amount| shown(amount.0, money.currency);
    let accounts = match money.max_accounts {
        Some(most) => format!("{} of at most {most} accounts", money.accounts),
        None => crate::output::counted(money.accounts, "account"),
    };
    let mut lines = vec![format!("  supply     {}, in {accounts}", show(money.supply))];
    lines.extend(
        money.max_fee.map(|most| format!("  fee        {}, and never above {}", show(money.fee), show(most))),
    );
    lines.extend(
        money
            .issuer
            .zip(money.max_supply)
            .map(|(issuer, most)| format!("  issuer     {issuer}, up to {}", show(most))),
    );
    lines.extend(money.guardian.map(|guardian| format!("  guardian   {guardian}")));
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A genesis that could be made before keeps its cap, and so its id.
    #[test]
    fn the_default_cap_holds_any_genesis_and_changes_only_for_one_that_it_would_not_hold() {
        let caps = [0, 1 << 26, (1 << 26) + 1, 200_000_000, 1 << 31].map(default_max_accounts);
        assert_eq!(caps, [1 << 26, 1 << 26, (1 << 27) + 2, 400_000_000, 1 << 31]);
    }
}
