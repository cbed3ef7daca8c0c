//! Which accounts were opened or emptied in the last [`MAX_NUMBERING_AGE`] final blocks.
//!
//! Either is a *flip*. An account held money at an earlier height if it does now and has flipped an even number of
//! times since, or if it does not and the number is odd. So one look-up answers for a height of any age.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_chain::{AccountNumber, Height, MAX_NUMBERING_AGE};

use crate::hashing::{Keys, Map, shard};

const SHARDS: usize = 64;

/// A bit for each of the recent heights, at the height's remainder.
type Heights = u64;

const _: () = assert!(MAX_NUMBERING_AGE == Heights::BITS as Height);

fn place(height: Height) -> u32 {
    (height % MAX_NUMBERING_AGE) as u32
}

/// The numbers that one block flipped, in rising order.
pub(crate) type Flips = Arc<[AccountNumber]>;

pub(crate) struct Turnover {
    keys: Keys,
    /// The height of the last of `blocks`.
    tip: Height,
    blocks: VecDeque<Flips>,
    /// When each number in `blocks` flipped.
    shards: Vec<Map<AccountNumber, Heights>>,
    /// How many of the flips in `blocks` are of a number at each [`filter_place`]. It spares most searches.
    may_have: Box<[u32; FILTER]>,
}

const FILTER: usize = 1 << 12;

/// Neighbours share a place, for new accounts take their numbers in a row.
fn filter_place(number: AccountNumber) -> usize {
    (number >> 8) as usize % FILTER
}

impl Turnover {
    /// Knows of no block yet. The first to be pushed is the one above `tip`.
    pub(crate) fn new(tip: Height, keys: Keys) -> Self {
        let shards = vec![Map::with_hasher(keys.clone()); SHARDS];
        Self { tip, blocks: VecDeque::new(), shards, keys, may_have: Box::new([0; FILTER]) }
    }

    /// The oldest first.
    pub(crate) fn blocks(&self) -> Vec<Flips> {
        self.blocks.iter().cloned().collect()
    }

    fn shard_of(&self, number: AccountNumber) -> usize {
        shard(self.keys.hash_one(number), SHARDS)
    }

    pub(crate) fn contains(&self, number: AccountNumber) -> bool {
        self.shards[self.shard_of(number)].contains_key(&number)
    }

    /// Whether the blocks above `height` flipped `number` an odd number of times.
    #[inline]
    pub(crate) fn differs_since(&self, height: Height, number: AccountNumber) -> bool {
        self.may_have[filter_place(number)] > 0 && {
            let above = (((1u128 << (self.tip - height)) - 1) as Heights).rotate_left(place(height + 1));
            let flips = self.shards[self.shard_of(number)].get(&number);
            flips.is_some_and(|flips| (flips & above).count_ones() % 2 == 1)
        }
    }

    /// Forgets the oldest block if the next needs its place. Returns the numbers that no later block flipped.
    pub(crate) fn make_room(&mut self) -> Vec<AccountNumber> {
        let is_full = self.blocks.len() as Height == MAX_NUMBERING_AGE;
        let oldest = if is_full { self.blocks.pop_front() } else { None };
        let height = self.tip + 1;
        let oldest = oldest.unwrap_or_default();
        oldest.iter().for_each(|&number| self.may_have[filter_place(number)] -= 1);
        oldest.iter().copied().filter(|&number| self.toggle(height, number) == 0).collect()
    }

    /// Adds the next block, for which there must be room.
    pub(crate) fn push(&mut self, flips: Flips) {
        self.tip += 1;
        for &number in flips.iter() {
            self.toggle(self.tip, number);
            self.may_have[filter_place(number)] += 1;
        }
        self.blocks.push_back(flips);
    }

    fn toggle(&mut self, height: Height, number: AccountNumber) -> Heights {
        let shard = self.shard_of(number);
        let flips = self.shards[shard].entry(number).or_default();
        *flips ^= 1 << place(height);
        let flips = *flips;
        if flips == 0 {
            self.shards[shard].remove(&number);
        }
        flips
    }
}
