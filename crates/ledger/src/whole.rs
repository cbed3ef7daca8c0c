//! A ledger's accounts, as they come from a snapshot's pages.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use tidewater_chain::{AccountNumber, Height, Listing};

use crate::OpeningError;
use crate::rows::{NOBODY, Rows};

/// What [`crate::Ledger::from_whole`] needs of a [`crate::Snapshot`]. Each account goes straight to its place, so that the
/// ledger is never in memory twice.
#[derive(Default)]
pub struct Whole {
    /// How many numbers have ever been in use.
    pub numbers: AccountNumber,
    /// What each recent block opened or emptied, if anything.
    pub flips: BTreeMap<Height, Vec<AccountNumber>>,
    pub(crate) rows: Rows,
    pub(crate) in_use: FixedBitSet,
    /// Of the balances.
    pub(crate) sum: u128,
}

impl Whole {
    /// Takes accounts whose numbers are in use, in any order. That takes memory for all numbers up to the highest.
    pub fn add(&mut self, accounts: &[Listing]) -> Result<(), OpeningError> {
        accounts.iter().for_each(|it| self.rows.prefetch(it.number));
        for &Listing { address, number, balance } in accounts {
            self.grow(number as usize + 1);
            if self.in_use.put(number as usize) {
                return Err(OpeningError::Duplicate(address));
            }
            self.rows.writer().hand_over(number, &address, balance);
            self.sum += u128::from(balance);
        }
        Ok(())
    }

    pub(crate) fn grow(&mut self, numbers: usize) {
        (self.rows.len()..numbers).for_each(|_| _ = self.rows.push(&NOBODY, 0));
        if numbers > self.in_use.len() {
            self.in_use.grow(numbers.next_power_of_two());
        }
    }
}

impl std::fmt::Debug for Whole {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Whole").field("numbers", &self.numbers).finish_non_exhaustive()
    }
}
