//! The final accounts at one height, for another thread to write out.

use std::sync::Arc;

use tidewater_chain::{Address, Header};

use crate::accounts::address;
use crate::column::{Number, View};

/// What [`crate::Ledger::restore`] needs. Later blocks do not change it, but each costs a little more while it
/// is held.
#[derive(Debug, Clone)]
pub struct Snapshot {
    pub(crate) tip: Header,
    pub(crate) count: usize,
    /// How many accounts the genesis has.
    pub(crate) genesis: usize,
    pub(crate) addresses: Arc<View<4>>,
    pub(crate) balances: Arc<View<1>>,
}

impl Snapshot {
    /// The last block that it reflects.
    pub fn tip(&self) -> &Header {
        &self.tip
    }

    /// How many accounts hold money.
    pub fn account_count(&self) -> usize {
        self.count
    }

    /// The accounts opened since genesis that still hold money; and the balances, first of the genesis accounts
    /// (zero for one that was emptied) and then of those. This copies the balances.
    pub fn read(self) -> (impl ExactSizeIterator<Item = Address>, Vec<u64>) {
        let Self { genesis, addresses, balances, .. } = self;
        let (mut balances, mut opened) = (balances.to_vec().into_flattened(), Vec::new());
        for number in genesis..balances.len() {
            if balances[number] > 0 {
                balances[genesis + opened.len()] = balances[number];
                opened.push(number as Number);
            }
        }
        balances.truncate(genesis + opened.len());
        (opened.into_iter().map(move |number| address(addresses.get(number))), balances)
    }
}
