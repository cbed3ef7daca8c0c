//! A ledger's accounts, as they come from a snapshot's pages.
//!
//! The numbers of the genesis never go to another address. So one who leaps has those addresses already, and keeps only their
//! balances until its ledger gives the rest up. Each other account goes straight to its row. No account is in memory twice.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use tidewater_chain::{AccountNumber, Address, Height, Listing, prefetch};

use crate::OpeningError;
use crate::hashing::{Keys, hash_address, keys};
use crate::rows::SparseRows;

/// What [`crate::Restored::new`] needs of a [`crate::Snapshot`].
pub struct Whole {
    /// How many numbers have ever been in use.
    pub numbers: AccountNumber,
    /// What each recent block opened or emptied, if anything.
    pub flips: BTreeMap<Height, Vec<AccountNumber>>,
    /// The [`crate::Snapshot::freezes`].
    pub frozen: Vec<(Address, Height)>,
    /// Those of the ledger that is to leap. It keeps them, so that its drafts stay good.
    pub(crate) keys: Keys,
    pub(crate) listed: Listed,
    /// Of the balances.
    pub(crate) sum: u128,
    /// How many hold money.
    pub(crate) count: usize,
}

/// The accounts that have a number.
#[derive(Default)]
pub(crate) struct Listed {
    pub(crate) in_use: FixedBitSet,
    /// The balances of the first numbers, whose addresses are left out.
    pub(crate) balances: Vec<u64>,
    /// The sum of those accounts' [`stamp`]s.
    pub(crate) stamps: u64,
    /// The others.
    pub(crate) rows: SparseRows,
}

/// Tells, but for a chance that nobody can raise without the secret, whether a number is this address's.
pub(crate) fn stamp(number: AccountNumber, address_hash: u64) -> u64 {
    address_hash.wrapping_mul(2 * u64::from(number) + 1)
}

impl Whole {
    /// One that owes nothing to any ledger. `seed` is as for [`crate::Ledger::genesis`].
    pub fn new(seed: u64) -> Self {
        Self::beside(0, keys(seed))
    }

    pub(crate) fn beside(genesis: usize, keys: Keys) -> Self {
        let listed = Listed { balances: vec![0; genesis], ..Listed::default() };
        Self { numbers: 0, flips: BTreeMap::new(), frozen: Vec::new(), keys, listed, sum: 0, count: 0 }
    }

    /// Takes accounts whose numbers are in use, in any order. That takes a bit for each number up to the highest.
    pub fn add(&mut self, accounts: &[Listing]) -> Result<(), OpeningError> {
        let Listed { in_use, balances, stamps, rows } = &mut self.listed;
        for it in accounts {
            balances.get(it.number as usize).map_or_else(|| rows.prefetch(it.number), prefetch);
        }
        for &Listing { address, number, balance } in accounts {
            if number as usize >= in_use.len() {
                in_use.grow((number as usize + 1).next_power_of_two());
            }
            if in_use.put(number as usize) {
                return Err(OpeningError::Duplicate(address));
            }
            match balances.get_mut(number as usize) {
                Some(place) => {
                    (*place, *stamps) =
                        (balance, stamps.wrapping_add(stamp(number, hash_address(&self.keys, &address))))
                }
                None => rows.set(number, &address, balance),
            }
            self.sum += u128::from(balance);
            self.count += usize::from(balance > 0);
        }
        Ok(())
    }
}

impl std::fmt::Debug for Whole {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Whole").field("numbers", &self.numbers).finish_non_exhaustive()
    }
}
