//! The rules of money that a genesis or a proposal sets: the fee, the issuer, and the bounds on accounts.

use std::collections::HashSet;
use std::mem::{Discriminant, discriminant};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_ed25519::{Signed, verify};

use crate::{AccountKey, Address, Currency, Domain, Hash, Height, PROTOCOL, Payment, Rules, Signature};

/// No chain may set a higher cap on its accounts.
pub const MAX_ACCOUNT_CAP: u32 = 1 << 30;

/// A parameter that a proposal can set. A genesis can set those from `fee` on, but for `least_balance` and `slot_ms`, which it has already.
/// A later protocol adds [extensions](Self::Extension), or else raises the [version of proofs](Self::Proofs).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Parameter {
    /// The version of the rules. It never falls, and only a chain's first epoch may have version 1.
    Protocol(u16),
    /// The most transfers that a block may hold.
    BlockTransfers(u32),
    /// What each transfer costs its sender, besides the amount.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    Fee(#[serde(with = "crate::decimal")] u64),
    /// Who gets the fees.
    FeeAccount(Address),
    /// The most that the fee can ever be. It is set once.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    MaxFee(#[serde(with = "crate::decimal")] u64),
    /// The account from which a transfer mints, and to which one burns.
    Issuer(Issuer),
    /// Nothing is minted beyond this supply.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    MaxSupply(#[serde(with = "crate::decimal")] u64),
    /// An account holds nothing, or at least this much. It only falls.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    LeastBalance(#[serde(with = "crate::decimal")] u64),
    /// No transfer raises the number of accounts beyond this.
    MaxAccounts(u32),
    /// What a unit is, for display. It is set once.
    Currency(Currency),
    /// The version of proofs: the oldest protocol that a reader must know. Without this, it is the protocol that is set.
    Proofs(u16),
    /// A parameter of a later protocol, which a reader hashes and skips.
    Extension(Extension),
    /// The time from one block to the next, in milliseconds. The replay window keeps its length in time. It needs protocol 3.
    SlotMs(u32),
    /// The account that can freeze and thaw others. It needs protocol 3.
    Guardian(Address),
}

impl Parameter {
    /// Which it is. No two that are set together may be the same.
    pub(crate) fn subject(&self) -> (Discriminant<Self>, &str) {
        (discriminant(self), if let Self::Extension(it) = self { &it.name } else { "" })
    }
}

/// A parameter that only validators and followers need to understand.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Extension {
    /// Which it is.
    pub name: String,
    /// What it is set to.
    pub value: String,
}

/// An account that is to become the issuer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Issuer {
    /// The account.
    pub address: Address,
    /// Its signature, without which a proposal could make any account burn all that it is paid. A genesis has none.
    pub consent: Option<Signature>,
}

impl Issuer {
    /// The account of `key`, for a proposal that follows the epoch with the hash `previous`.
    pub fn consenting(chain_id: &Hash, previous: &Hash, key: &AccountKey) -> Self {
        Self {
            address: key.address(),
            consent: Some(key.sign_message(&Domain::Issuer.message(chain_id, previous))),
        }
    }

    /// Whether its `consent` is good for a proposal that follows the epoch with the hash `previous`.
    pub fn has_consented(&self, chain_id: &Hash, previous: &Hash) -> bool {
        let message = Domain::Issuer.message(chain_id, previous);
        self.consent.is_some_and(|consent| {
            verify(&Signed { key: &self.address.0, signature: &consent.0, message: &message })
        })
    }
}

/// Why some [`Parameter`]s cannot be set.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct MoneyError(String);

fn require(holds: bool, rule: &str) -> Result<(), MoneyError> {
    holds.then_some(()).ok_or_else(|| MoneyError(rule.to_owned()))
}

/// `protocol` is that of the genesis, or of the epoch that the proposal ends.
pub(crate) fn require_guardian_allowed(protocol: u16, settings: &[Parameter]) -> Result<(), MoneyError> {
    let names_one = settings.iter().any(|it| matches!(it, Parameter::Guardian(_)));
    require(
        !names_one || crate::rules::allows_guardian(protocol),
        "a guardian needs a chain that has protocol 3 already",
    )
}

/// The rules of money in one epoch. Each field is the [`Parameter`] of that name, if it has been set.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "`Parameter` describes them")]
pub struct Money {
    pub fee: u64,
    pub fee_account: Option<Address>,
    pub max_fee: Option<u64>,
    pub issuer: Option<Address>,
    /// These can neither pay nor be paid, or a redemption under way would go to a key that has leaked.
    pub former_issuers: Vec<Address>,
    pub max_supply: Option<u64>,
    pub least_balance: u64,
    pub max_accounts: Option<u32>,
    pub currency: Option<Currency>,
    pub guardian: Option<Address>,
}

impl Money {
    /// The fee on a transfer from `sender`. Minting is free.
    #[inline]
    pub fn fee_from(&self, sender: &Address) -> u64 {
        if self.is_issuer(sender) { 0 } else { self.fee }
    }

    /// The fee on `payment`. The guardian's orders are free too.
    pub fn fee_on(&self, payment: &Payment) -> u64 {
        if payment.amount == 0 { 0 } else { self.fee_from(&payment.sender) }
    }

    /// Whether `address` mints what it pays, and burns what it is paid.
    #[inline]
    pub fn is_issuer(&self, address: &Address) -> bool {
        self.issuer.as_ref() == Some(address)
    }

    /// Whether `payment` is an order, and from the guardian. Those pass before all else, so that no flood holds up a freeze.
    #[inline]
    pub fn is_guardians(&self, payment: &Payment) -> bool {
        payment.guardian_order().is_some() && self.guardian == Some(payment.sender)
    }

    /// The rules of a genesis with these fields.
    pub fn of_genesis(protocol: u16, least_balance: u64, settings: &[Parameter]) -> Result<Self, MoneyError> {
        require(
            !crate::predates_epochs(protocol) || settings.is_empty(),
            "a fee, an issuer, a cap on accounts and a currency need protocol 2",
        )?;
        require_guardian_allowed(protocol, settings)?;
        let mut subjects = HashSet::new();
        for setting in settings {
            let is_repeated = !subjects.insert(setting.subject());
            let is_elsewhere = matches!(
                setting,
                Parameter::Protocol(_)
                    | Parameter::BlockTransfers(_)
                    | Parameter::LeastBalance(_)
                    | Parameter::SlotMs(_)
            );
            require(!is_repeated && !is_elsewhere, "the genesis sets a parameter twice")?;
            require(
                !matches!(setting, Parameter::Issuer(it) if it.consent.is_some()),
                "the issuer of a genesis takes no consent",
            )?;
        }
        let (blank, is_known) = (Self { least_balance, ..Self::default() }, protocol <= PROTOCOL);
        if is_known { blank.judged_with(settings) } else { blank.with(settings) }
    }

    /// The rules after a proposal that follows the epoch with the hash `previous`.
    pub(crate) fn after(
        &self,
        chain_id: &Hash,
        previous: &Hash,
        settings: &[Parameter],
    ) -> Result<Self, MoneyError> {
        let lacks_consent =
            |it: &Parameter| matches!(it, Parameter::Issuer(it) if !it.has_consented(chain_id, previous));
        require(
            !settings.iter().any(lacks_consent),
            "the issuer has not consented in this epoch; ask it to run `tidewater consent`",
        )?;
        self.judged_with(settings)
    }

    /// Applies `settings` with no question of whether they are allowed, which under a later protocol only its validators know.
    /// A reader relies on the currency alone.
    pub(crate) fn with(&self, settings: &[Parameter]) -> Result<Self, MoneyError> {
        let mut next = self.clone();
        for setting in settings {
            match *setting {
                Parameter::Protocol(_)
                | Parameter::BlockTransfers(_)
                | Parameter::SlotMs(_)
                | Parameter::Proofs(_)
                | Parameter::Extension(_) => {}
                Parameter::Fee(fee) => next.fee = fee,
                Parameter::FeeAccount(address) => next.fee_account = Some(address),
                Parameter::Guardian(address) => next.guardian = Some(address),
                Parameter::MaxFee(most) => next.max_fee = Some(most),
                Parameter::Issuer(issuer) => next.former_issuers.extend(next.issuer.replace(issuer.address)),
                Parameter::MaxSupply(most) => next.max_supply = Some(most),
                Parameter::LeastBalance(least) => next.least_balance = least,
                Parameter::MaxAccounts(most) => next.max_accounts = Some(most),
                Parameter::Currency(currency) => {
                    require(currency.is_valid(), Currency::RULE)?;
                    require(
                        next.currency.replace(currency).is_none(),
                        "the currency is set already, and for good",
                    )?;
                }
            }
        }
        Ok(next)
    }

    fn judged_with(&self, settings: &[Parameter]) -> Result<Self, MoneyError> {
        for setting in settings {
            match *setting {
                Parameter::MaxFee(_) => {
                    require(self.max_fee.is_none(), "max_fee is set already, and for good")?
                }
                Parameter::LeastBalance(least) => require(
                    (1..=self.least_balance).contains(&least),
                    "least_balance must be at least 1, and cannot rise",
                )?,
                Parameter::MaxAccounts(most) => {
                    require((1..=MAX_ACCOUNT_CAP).contains(&most), "max_accounts must be from 1 to 2^30")?
                }
                _ => {}
            }
        }
        let next = self.with(settings)?;
        let lowers = settings.iter().any(|it| matches!(it, Parameter::LeastBalance(_)));
        require(
            next.max_accounts.is_some() || !(lowers || next.issuer.is_some()),
            "with an issuer or a new least_balance the supply no longer bounds the accounts, so set max_accounts",
        )?;
        next.check().map(|()| next)
    }

    fn check(&self) -> Result<(), MoneyError> {
        match self.max_fee {
            Some(most) => {
                require(self.fee <= most, &format!("the fee cannot be above max_fee, which is {most}"))?
            }
            None => require(self.fee == 0, "a fee needs a max_fee")?,
        }
        require(self.fee == 0 || self.fee_account.is_some(), "a fee needs a fee_account")?;
        require(self.issuer.is_none() || self.max_supply.is_some(), "an issuer needs a max_supply")?;
        require(
            self.issuer.is_none() || self.issuer != self.fee_account,
            "the issuer cannot be the fee_account",
        )?;
        if let Some(guardian) = &self.guardian {
            require(!guardian.has_small_order(), "anyone could sign for the address of the guardian")?;
            require(
                !self.is_issuer(guardian) && !self.former_issuers.contains(guardian),
                "the guardian cannot be the issuer, or a former one",
            )?;
        }
        self.issuer.iter().chain(&self.fee_account).try_for_each(|address| {
            require(
                !address.has_small_order(),
                "anyone could sign for the address of the issuer or the fee_account",
            )?;
            require(
                !self.former_issuers.contains(address),
                "a former issuer cannot be the issuer or the fee_account",
            )
        })
    }
}

/// A chain's rules of money, by height. Clones share it, and see each epoch that the chain learns of later.
#[derive(Debug, Clone)]
pub struct MoneySchedule(Arc<boxcar::Vec<(Height, Rules, Arc<Money>)>>);

impl MoneySchedule {
    pub(crate) fn new(rules: Rules, first: Arc<Money>) -> Self {
        Self(Arc::new(boxcar::vec![(0, rules, first)]))
    }

    pub(crate) fn push(&self, from: Height, rules: Rules, money: Arc<Money>) {
        self.0.push((from, rules, money));
    }

    /// What the block at `height` obeys, as far as is known.
    pub fn at(&self, height: Height) -> &Arc<Money> {
        &self.entry(height).2
    }

    /// The other rules that it obeys.
    pub fn rules_at(&self, height: Height) -> &Rules {
        &self.entry(height).1
    }

    /// The heights up to `height` of each epoch that has any, with its rules. The latest comes first.
    pub(crate) fn stretches_down_from(
        &self,
        height: Height,
    ) -> impl Iterator<Item = (RangeInclusive<Height>, &Rules)> {
        let latest_first = (0..self.0.count()).rev().filter_map(|place| self.0.get(place));
        latest_first.filter(move |(from, ..)| *from <= height).scan(height, |last, (from, rules, _)| {
            Some((*from..=std::mem::replace(last, from.saturating_sub(1)), rules))
        })
    }

    fn entry(&self, height: Height) -> &(Height, Rules, Arc<Money>) {
        let mut latest_first = (0..self.0.count()).rev().filter_map(|place| self.0.get(place));
        latest_first.find(|(from, ..)| *from <= height).expect("the first holds from height 0")
    }
}
