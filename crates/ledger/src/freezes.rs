//! The accounts that the guardian has frozen. They are kept apart from the balances, for the issuer holds no money, and so has no row.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use tidewater_chain::{Address, GuardianOrder, Height, MAX_FROZEN, Money, Payment};

use crate::Rejection;

/// With a thousand accounts frozen, one payment in 130 needs a look at the map.
const FILTER_BITS: usize = 1 << 18;

/// Who is frozen. States share it until an order changes it.
#[derive(Debug, Clone, Default)]
pub struct Freezes {
    /// The height of each account's latest freeze.
    latest: BTreeMap<Address, Height>,
    /// Has the bit of each of those, and may have more. It is empty until the first freeze.
    filter: FixedBitSet,
}

#[inline]
fn bit_of(address: &Address) -> usize {
    u32::from_le_bytes(address.0.as_chunks().0[0]) as usize % FILTER_BITS
}

impl Freezes {
    /// The height of the account's latest freeze, if it is frozen.
    #[inline]
    pub fn height_of(&self, address: &Address) -> Option<Height> {
        if self.filter.contains(bit_of(address)) { self.latest.get(address).copied() } else { None }
    }

    /// Each frozen account with that height, by address.
    pub fn list(&self) -> Vec<(Address, Height)> {
        self.latest.iter().map(|(&address, &height)| (address, height)).collect()
    }

    /// Refuses a payment from or to a frozen account.
    #[inline]
    pub(crate) fn check_parties(&self, payment: &Payment) -> Result<(), Rejection> {
        if self.filter.is_empty() {
            Ok(())
        } else if self.height_of(&payment.sender).is_some() {
            Err(Rejection::SenderFrozen)
        } else if self.height_of(&payment.receiver).is_some() {
            Err(Rejection::ReceiverFrozen)
        } else {
            Ok(())
        }
    }

    /// The order that a `payment` of nothing spells, if the block at `height` may obey it.
    #[cold]
    pub(crate) fn check_order(
        &self,
        money: &Money,
        height: Height,
        payment: &Payment,
    ) -> Result<GuardianOrder, Rejection> {
        let order = payment.guardian_order().ok_or(Rejection::ZeroAmount)?;
        let frozen_at = self.height_of(&payment.receiver);
        let is_full = self.latest.len() >= MAX_FROZEN && !money.is_issuer(&payment.receiver);
        match order {
            _ if !money.is_guardians(payment) => Err(Rejection::NotGuardian),
            GuardianOrder::Freeze if frozen_at.is_none() && is_full => Err(Rejection::TooManyFrozen),
            // A thaw that could name a height to come would undo freezes that its signer has not seen.
            GuardianOrder::Thaw { as_of } if as_of >= height => Err(Rejection::TooEarly),
            GuardianOrder::Thaw { as_of } if frozen_at > Some(as_of) => Err(Rejection::FrozenSince),
            _ => Ok(order),
        }
    }

    pub(crate) fn obey(&mut self, order: GuardianOrder, account: Address, height: Height) {
        if order == GuardianOrder::Freeze {
            self.filter.grow(FILTER_BITS);
            self.filter.insert(bit_of(&account));
            self.latest.insert(account, height);
        } else {
            self.latest.remove(&account);
        }
    }
}

impl FromIterator<(Address, Height)> for Freezes {
    fn from_iter<I: IntoIterator<Item = (Address, Height)>>(list: I) -> Self {
        let mut freezes = Self::default();
        list.into_iter().for_each(|(account, height)| freezes.obey(GuardianOrder::Freeze, account, height));
        freezes
    }
}
