//! The final accounts: the addresses that hold money, and no others.

use hashbrown::HashTable;
use tidewater_chain::{Address, Header};

use crate::Snapshot;
use crate::column::{Column, Number};
use crate::hashing::{Keys, shard, share};

const SHARDS: usize = 256;

/// Enough to keep the memory system busy, and few enough to stay in its nearest cache.
pub(crate) const BATCH: usize = 64;

/// An address as a [`Column`] holds it.
pub(crate) type Words = [u64; 4];

fn words(address: &Address) -> Words {
    let (words, _) = address.0.as_chunks();
    std::array::from_fn(|index| u64::from_ne_bytes(words[index]))
}

pub(crate) fn address(words: Words) -> Address {
    Address(std::array::from_fn(|index| words[index / 8].to_ne_bytes()[index % 8]))
}

/// A balance, with the number that its account had when it was read. That saves looking for it again, unless the account
/// has since been opened or removed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Holding {
    pub(crate) balance: u64,
    pub(crate) number: Option<Number>,
}

/// A number that has no account has a balance of zero.
pub(crate) struct Accounts {
    keys: Keys,
    shards: Vec<HashTable<Number>>,
    addresses: Column<4>,
    balances: Column<1>,
    /// The numbers below this go to the accounts of the genesis and never to another, so that a snapshot need not
    /// hold their addresses.
    genesis: usize,
    /// The other numbers whose accounts were emptied. Using them first keeps the columns from growing for ever.
    vacant: Vec<Number>,
}

impl Accounts {
    /// None yet, with room for `capacity`. The first `genesis` to be opened are those of the genesis.
    pub(crate) fn new(genesis: usize, capacity: usize, keys: Keys) -> Self {
        let shards = (0..SHARDS).map(|shard| HashTable::with_capacity(share(capacity, shard, SHARDS)));
        let (addresses, balances) = Default::default();
        Self { keys, shards: shards.collect(), addresses, balances, genesis, vacant: Vec::new() }
    }

    pub(crate) fn count(&self) -> usize {
        self.shards.iter().map(HashTable::len).sum()
    }

    pub(crate) fn get(&self, address: &Address) -> Holding {
        let number = self.find(address);
        Holding { balance: number.map_or(0, |number| self.balances.get(number)[0]), number }
    }

    fn is_number_of(&self, number: Number, address: &Address) -> bool {
        self.balances.get(number) != [0] && self.addresses.get(number) == words(address)
    }

    fn find(&self, address: &Address) -> Option<Number> {
        let words = words(address);
        let hash = self.keys.hash_one(words);
        self.shards[shard(hash, SHARDS)].find(hash, |&number| self.addresses.get(number) == words).copied()
    }

    /// Reading an account is three cache misses in a row. Here those of a [`BATCH`] or two of them overlap.
    pub(crate) fn warm<'a>(&self, addresses: impl Iterator<Item = &'a Address>) {
        let hashes = addresses.map(|address| self.keys.hash_one(words(address)));
        let places: Vec<_> = hashes.map(|hash| (&self.shards[shard(hash, SHARDS)], hash)).collect();
        let likely: Vec<_> =
            places.into_iter().filter_map(|(table, hash)| table.find(hash, |_| true).copied()).collect();
        self.touch(likely.into_iter());
    }

    fn touch(&self, numbers: impl Iterator<Item = Number>) {
        for number in numbers {
            std::hint::black_box((self.addresses.get(number), self.balances.get(number)));
        }
    }

    /// Gives each address its new balance. One that is left with nothing is removed.
    pub(crate) fn write<'a>(&mut self, changes: impl Iterator<Item = (&'a Address, &'a Holding)>) {
        let (changes, mut known, mut new) = (Vec::from_iter(changes), Vec::new(), Vec::new());
        for batch in changes.chunks(BATCH) {
            self.touch(batch.iter().filter_map(|(_, holding)| holding.number));
            for &(address, &Holding { balance, number }) in batch {
                match number
                    .filter(|&number| self.is_number_of(number, address))
                    .or_else(|| self.find(address))
                {
                    Some(number) => known.push((number, [balance])),
                    None if balance > 0 => new.push((address, balance)),
                    None => {}
                }
            }
        }
        self.update(known.into_iter());
        for (address, balance) in new {
            self.open(address, balance);
        }
    }

    /// Gives new balances to accounts that exist, and removes those left with nothing.
    pub(crate) fn update(&mut self, changes: impl Iterator<Item = (Number, [u64; 1])> + Clone) {
        self.balances.write(changes.clone());
        for (number, _) in changes.filter(|&(_, [balance])| balance == 0) {
            let hash = self.keys.hash_one(self.addresses.get(number));
            let entry = self.shards[shard(hash, SHARDS)].find_entry(hash, |&other| other == number);
            entry.expect("an account that exists is in its shard").remove();
            self.vacant.extend((number as usize >= self.genesis).then_some(number));
        }
    }

    /// Opens an account, and says whether it is new. If not, nothing changes.
    pub(crate) fn open(&mut self, address: &Address, balance: u64) -> bool {
        if self.find(address).is_some() {
            return false;
        }
        let Self { keys, shards, addresses, balances, vacant, .. } = self;
        let words = words(address);
        let number = if let Some(number) = vacant.pop() {
            addresses.write(std::iter::once((number, words)));
            balances.write(std::iter::once((number, [balance])));
            number
        } else {
            addresses.push(words);
            balances.push([balance]);
            Number::try_from(balances.len() - 1).expect("no more than twice MAX_ACCOUNTS numbers are in use")
        };
        let hash = keys.hash_one(words);
        shards[shard(hash, SHARDS)].insert_unique(hash, number, |&other| keys.hash_one(addresses.get(other)));
        true
    }

    pub(crate) fn snapshot(&self, tip: Header) -> Snapshot {
        Snapshot {
            tip,
            count: self.count(),
            genesis: self.genesis,
            addresses: self.addresses.view(&self.keys),
            balances: self.balances.view(&self.keys),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hashing::keys;

    #[test]
    fn money_that_hops_from_address_to_address_takes_no_more_room() {
        let mut accounts = Accounts::new(1, 1, keys(1));
        accounts.open(&address([0; 4]), 5);
        for hop in 0..1000 {
            let [full, empty] = [5, 0].map(|balance| Holding { balance, number: None });
            accounts.write([(&address([hop + 1; 4]), &full), (&address([hop; 4]), &empty)].into_iter());
        }
        assert_eq!((accounts.count(), accounts.balances.len(), accounts.addresses.len()), (1, 2, 2));
    }
}
