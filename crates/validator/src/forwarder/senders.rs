//! What each sender has pending, and how much of that is a fair share.

use std::hint::black_box;

use tidewater_chain::{Address, Payment};
use tidewater_ledger::Promised;

use super::table::{Place, Table};

#[derive(Debug)]
pub(super) struct Senders {
    table: Table<Address, Promised>,
    /// Let each sender's transfers have the ranks 1, 2, 3, ... This is how many have rank 1, 2, up to 4, up to 8, and so on.
    by_rank: [usize; u32::BITS as usize],
}

fn band(rank: usize) -> usize {
    rank.next_power_of_two().ilog2() as usize
}

impl Senders {
    pub(super) fn new(seed: u64) -> Self {
        Self { table: Table::new(seed), by_rank: Default::default() }
    }

    /// Returns the sender's place, which stays while it has anything pending.
    pub(super) fn add(&mut self, payment: &Payment) -> Place {
        let place =
            self.table.find(&payment.sender).unwrap_or_else(|| self.table.insert(payment.sender, (0, 0)));
        let (count, sum) = &mut self.table[place];
        (*count, *sum) = (*count + 1, *sum + u128::from(payment.amount));
        self.by_rank[band(*count)] += 1;
        place
    }

    pub(super) fn subtract(&mut self, sender: Place, amount: u64) {
        let (count, sum) = &mut self.table[sender];
        self.by_rank[band(*count)] -= 1;
        (*count, *sum) = (*count - 1, *sum - u128::from(amount));
        if *count == 0 {
            self.table.remove(sender);
        }
    }

    pub(super) fn at(&self, sender: Place) -> Promised {
        self.table[sender]
    }

    pub(super) fn of(&self, sender: &Address) -> Promised {
        self.table.find(sender).map_or((0, 0), |place| self.table[place])
    }

    /// Brings these senders' sums into the processor's cache, in a loop so short that the misses overlap.
    pub(super) fn warm<'a>(&self, senders: impl Iterator<Item = &'a Address>) {
        black_box(senders.filter_map(|sender| self.table.find(sender)).count());
    }

    /// The max-min fair share of `room`, rounded down to a power of two: if no sender had more, one more could have as many.
    pub(super) fn fair_share(&self, room: usize) -> usize {
        let mut held = 0;
        let fitting = self.by_rank.iter().enumerate().take_while(|&(band, count)| {
            held += count;
            held + (1 << band) <= room
        });
        fitting.last().map_or(0, |(band, _)| 1 << band)
    }

    /// How many transfers are among their senders' first `count`, which is a power of two, and how many are not.
    pub(super) fn split_at(&self, count: usize) -> (usize, usize) {
        let (within, beyond) = self.by_rank.split_at(count.ilog2() as usize + 1);
        (within.iter().sum(), beyond.iter().sum())
    }

    pub(super) fn shrink(&mut self) {
        self.table.shrink();
    }
}

#[test]
fn the_fair_share_is_what_the_light_senders_leave_to_each_heavy_one() {
    let (mut senders, mut places) = (Senders::new(1), Vec::new());
    let payment = tidewater_chain::testing::TestChain::new(&[1]).transfer(0, 1, 1, 0, 9).payment;
    for (sender, count) in (0..).zip([5_000; 3].into_iter().chain([4; 100])) {
        places.extend((0..count).map(|_| senders.add(&Payment { sender: Address([sender; 32]), ..payment })));
    }
    assert_eq!([50, 400 + 4 * 512 - 1, 400 + 4 * 512].map(|room| senders.fair_share(room)), [0, 256, 512]);
    places.into_iter().for_each(|place| senders.subtract(place, 1));
    assert_eq!((senders.table.len(), senders.by_rank), (0, [0; 32]));
}
