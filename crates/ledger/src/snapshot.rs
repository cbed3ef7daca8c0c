//! The final balances at one height, for another thread to write out.

use tidewater_chain::{Address, Header};

use crate::accounts::{Addresses, Number};
use crate::balances::View;

/// What [`crate::Ledger::restore`] needs. Later blocks do not change it, but each costs a little more while it
/// is held.
#[derive(Debug, Clone)]
pub struct Snapshot {
    pub(crate) tip: Header,
    pub(crate) genesis_accounts: usize,
    pub(crate) addresses: Addresses,
    pub(crate) balances: View,
}

impl Snapshot {
    /// The last block that it reflects.
    pub fn tip(&self) -> &Header {
        &self.tip
    }

    /// The accounts opened since genesis, in order.
    pub fn opened(&self) -> impl ExactSizeIterator<Item = Address> {
        (self.genesis_accounts..self.addresses.len()).map(|number| *self.addresses.get(number as Number))
    }

    /// The balances of the genesis accounts and then of the opened ones. This makes the copy.
    pub fn balances(&self) -> Vec<u64> {
        self.balances.to_vec()
    }
}
