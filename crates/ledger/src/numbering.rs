//! The accounts' numbers as they were at one final height.

use tidewater_chain::{AccountNumber, AccountNumbers, Address, Height, Transfer};

use crate::accounts::Accounts;
use crate::table::ahead;

/// What [`crate::Ledger::numbering`] gives: the same answers at every validator, whatever its tip.
#[derive(Clone, Copy)]
pub struct Numbering<'a> {
    pub(crate) accounts: &'a Accounts,
    pub(crate) height: Height,
}

impl Numbering<'_> {
    /// Those of each transfer's sender and receiver. The cache misses of a few dozen overlap.
    pub fn numbers(&self, transfers: &[Transfer]) -> Vec<[Option<AccountNumber>; 2]> {
        let accounts = || transfers.iter().map(|it| [&it.payment.sender, &it.payment.receiver]);
        self.accounts.warm(accounts().flatten());
        accounts().map(|[sender, receiver]| [self.number(sender), self.number(receiver)]).collect()
    }
}

impl AccountNumbers for Numbering<'_> {
    fn height(&self) -> Height {
        self.height
    }

    fn number(&self, address: &Address) -> Option<AccountNumber> {
        self.accounts.find(address).filter(|&number| self.accounts.held_money(self.height, number))
    }

    fn addresses(&self, numbers: &[AccountNumber]) -> Option<Vec<Address>> {
        let mut addresses = Vec::with_capacity(numbers.len());
        for (number, later) in ahead(numbers) {
            later.iter().for_each(|&it| self.accounts.prefetch(it));
            let held_money = self.accounts.held_money(self.height, *number);
            addresses.push(held_money.then(|| self.accounts.address(*number))?);
        }
        Some(addresses)
    }
}

impl std::fmt::Debug for Numbering<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Numbering").field("height", &self.height).finish_non_exhaustive()
    }
}
