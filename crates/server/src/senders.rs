//! Who fills the blocks, from a sample of each.

use std::collections::{HashMap, VecDeque};

use tidewater_api::BusySender;
use tidewater_chain::{Address, Transfer};

const BLOCKS: usize = 64;
/// With full blocks, a share is then right to within a percent or two.
const SAMPLES_PER_BLOCK: usize = 32;
const MOST_NAMED: usize = 5;

#[derive(Default)]
pub(crate) struct Senders {
    /// For each block, some senders, and how many transfers each stands for.
    blocks: VecDeque<Vec<(Address, u64)>>,
    /// Worked out once a block at most, however many ask.
    busiest: Option<Vec<BusySender>>,
}

impl Senders {
    /// Takes one transfer at random from each equal part of the block, so that no order hides a sender.
    pub(crate) fn on_final(&mut self, transfers: &[Transfer]) {
        let parts = transfers.chunks(transfers.len().div_ceil(SAMPLES_PER_BLOCK).max(1));
        let sample =
            |part: &[Transfer]| (part[rand::random_range(..part.len())].payment.sender, part.len() as u64);
        self.blocks.truncate(BLOCKS - 1);
        self.blocks.push_front(parts.map(sample).collect());
        self.busiest = None;
    }

    /// Those with a percent or more, the busiest first.
    pub(crate) fn busiest(&mut self) -> Vec<BusySender> {
        let rank = || {
            let mut counts = HashMap::<Address, u64>::new();
            self.blocks
                .iter()
                .flatten()
                .for_each(|&(address, count)| *counts.entry(address).or_default() += count);
            let all: u64 = counts.values().sum();
            let name = |(address, transfers)| BusySender {
                address,
                transfers,
                percent: (transfers * 100 / all) as u8,
            };
            let mut senders = Vec::from_iter(counts.into_iter().map(name).filter(|it| it.percent > 0));
            senders.sort_unstable_by_key(|it| (std::cmp::Reverse(it.transfers), it.address));
            senders.truncate(MOST_NAMED);
            senders
        };
        self.busiest.get_or_insert_with(rank).clone()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::{TestChain, TestNumbering};

    use super::*;

    #[test]
    fn a_sender_of_every_third_transfer_is_named_until_its_blocks_are_old() {
        let (mut senders, busy) = (Senders::default(), TestChain::new(&[1]).transfer(0, 0, 1, 0, 9));
        let mut block = vec![busy; 2_400];
        for (place, transfer) in (0..).zip(&mut block).filter(|(place, _)| place % 3 != 1) {
            transfer.payment.sender = TestNumbering::address(place);
        }
        (0..BLOCKS).for_each(|_| senders.on_final(&block));
        let [BusySender { address, percent: 25..42, .. }] = senders.busiest()[..] else {
            panic!("{:?}", senders.busiest())
        };
        assert_eq!(address, busy.payment.sender);
        (0..BLOCKS).for_each(|_| senders.on_final(&[]));
        assert_eq!(senders.busiest(), []);
    }
}
