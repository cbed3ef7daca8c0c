//! Gives each address a number, in the order in which the accounts were opened.

use std::sync::Arc;

use hashbrown::HashTable;
use tidewater_chain::Address;

use crate::hashing::{Keys, shard, share};

/// An account's place in the order of opening. It is private to one validator.
pub(crate) type Number = u32;

const SHARDS: usize = 256;
const CHUNK: usize = 1 << 12;

/// A list that only grows, so a copy shares all but its last chunk.
#[derive(Debug, Clone, Default)]
pub(crate) struct Addresses {
    full: Vec<Arc<[Address]>>,
    last: Vec<Address>,
}

impl Addresses {
    pub(crate) fn len(&self) -> usize {
        self.full.len() * CHUNK + self.last.len()
    }

    pub(crate) fn get(&self, number: Number) -> &Address {
        let chunk = self.full.get(number as usize / CHUNK).map_or(&self.last[..], |chunk| chunk);
        &chunk[number as usize % CHUNK]
    }

    fn push(&mut self, address: Address) {
        self.last.push(address);
        if self.last.len() == CHUNK {
            self.full.push(self.last.drain(..).collect());
        }
    }
}

pub(crate) struct Accounts {
    keys: Keys,
    addresses: Addresses,
    shards: Vec<HashTable<Number>>,
}

impl Accounts {
    pub(crate) fn with_capacity(capacity: usize, keys: Keys) -> Self {
        let shards = (0..SHARDS).map(|shard| HashTable::with_capacity(share(capacity, shard, SHARDS)));
        Self { keys, addresses: Addresses::default(), shards: shards.collect() }
    }

    pub(crate) fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    pub(crate) fn find(&self, address: &Address) -> Option<Number> {
        let hash = self.keys.hash_one(address);
        self.shards[shard(hash, SHARDS)].find(hash, |&number| self.addresses.get(number) == address).copied()
    }

    /// The likely numbers of those `addresses` that have one, without the wait for comparing addresses.
    pub(crate) fn guess_numbers<'a>(&self, addresses: impl Iterator<Item = &'a Address>) -> Vec<Number> {
        let hashes = addresses.map(|address| self.keys.hash_one(address));
        let places: Vec<_> = hashes.map(|hash| (&self.shards[shard(hash, SHARDS)], hash)).collect();
        places.into_iter().filter_map(|(table, hash)| table.find(hash, |_| true).copied()).collect()
    }

    /// The number of `address`, which is the next one if the account is new.
    pub(crate) fn open(&mut self, address: &Address) -> Number {
        let Self { keys, addresses, shards } = self;
        let next = Number::try_from(addresses.len()).expect("memory runs out before 2^32 accounts");
        let hash = keys.hash_one(address);
        let entry = shards[shard(hash, SHARDS)].entry(
            hash,
            |&number| addresses.get(number) == address,
            |&number| keys.hash_one(addresses.get(number)),
        );
        let number = *entry.or_insert(next).get();
        if number == next {
            addresses.push(*address);
        }
        number
    }
}
