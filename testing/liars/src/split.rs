//! How a leader that makes two blocks for a slot divides its peers, and when each side gets its seal.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_chain::{Stake, ValidatorId, quorum};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, SealedHeader, Time};

use super::plot::Plot;
use super::witness::Order;

/// A seal that is held back for longer than this finds that all have voted to skip.
const LATEST_SEAL_MS: u64 = 600;

/// The second seal may follow by up to a slot.
const LONGEST_GAP_MS: u64 = 400;

/// How far each peer is, by the pings of the validator inside.
#[derive(Default)]
pub(super) struct Geography {
    pings: BTreeMap<ValidatorId, (u64, Time)>,
    one_way: BTreeMap<ValidatorId, Duration>,
}

impl Geography {
    pub(super) fn on_ping(&mut self, now: Time, to: &[ValidatorId], stamp: u64) {
        self.pings.extend(to.iter().map(|&peer| (peer, (stamp, now))));
    }

    pub(super) fn on_pong(&mut self, now: Time, from: ValidatorId, stamp: u64) {
        if let Some(&(_, sent_at)) = self.pings.get(&from).filter(|ping| ping.0 == stamp) {
            self.one_way.insert(from, now.saturating_since(sent_at) / 2);
        }
    }

    pub(super) fn one_way(&self, peer: ValidatorId) -> Duration {
        self.one_way.get(&peer).copied().unwrap_or_default()
    }
}

/// Messages that are to leave together, so long after a block has closed.
pub(super) struct Dispatch {
    pub(super) after: Duration,
    /// For the gang, ourselves included.
    pub(super) messages: Vec<Message>,
}

/// The running honest peers, in two sides.
pub(super) struct Split {
    pub(super) sides: [Vec<ValidatorId>; 2],
}

impl Split {
    /// A leader that is out for a stall or a fork halves the stake. Otherwise the shares are drawn.
    pub(super) fn draw(plot: &mut Plot, geography: &Geography, silent: &[ValidatorId]) -> Self {
        let mut honest: Vec<_> =
            plot.peers().filter(|it| !silent.contains(it) && !plot.is_liar(*it)).collect();
        honest.shuffle(&mut plot.rng);
        let even = matches!(plot.lie, Lie::Example44 | Lie::Fork);
        let weights: [u64; 2] = if even { [1, 1] } else { [0; 2].map(|_| plot.rng.random_range(1..=4)) };
        let by_distance = plot.lie == Lie::Example44 && plot.rng.random();
        let stake = |peer| plot.committee().stake(peer);
        let (mut sides, mut stakes) = ([Vec::new(), Vec::new()], [0, 0]);
        if by_distance {
            // Each side then hears its own witnesses well before the other's. Those in between even the sides out.
            honest.sort_by_key(|&peer| geography.one_way(peer));
            let third = honest.iter().map(|&peer| stake(peer)).sum::<Stake>() / 3;
            for (side, held) in sides.iter_mut().zip(&mut stakes) {
                while let Some(peer) = honest.pop_if(|peer| *held + stake(*peer) <= third) {
                    side.push(peer);
                    *held += stake(peer);
                }
                honest.reverse();
            }
        }
        if even {
            honest.sort_by_key(|&peer| std::cmp::Reverse(stake(peer)));
        }
        for peer in honest {
            let lighter = usize::from(stakes[1] * weights[1] < stakes[0] * weights[0]);
            stakes[lighter] += stake(peer);
            sides[lighter].push(peer);
        }
        Self { sides }
    }

    /// Has the whole gang bear witness to each side for its own block.
    pub(super) fn seal(
        &self,
        plot: &mut Plot,
        geography: &Geography,
        seals: [SealedHeader; 2],
    ) -> [Dispatch; 2] {
        let gang = plot.gang.iter().map(|&liar| plot.committee().stake(liar)).sum();
        // Its votes are followed by all, and seals would only give it away.
        let needs_no_seal = plot.lie == Lie::Fork && plot.committee().reaches(gang, quorum::SOME_HONEST);
        let with_vote = plot.lie == Lie::Fork || (plot.lie == Lie::Example44 && plot.rng.random());
        let delays = self.delays(plot, geography);
        [0, 1].map(|side| {
            let subject = seals[side].header.id(&plot.chain().id());
            let order = Order { subject, side: self.sides[side].clone(), with_vote };
            let seal = (!needs_no_seal).then(|| Message::Seal(Box::new(seals[side])));
            Dispatch { after: delays[side], messages: [order.to_message()].into_iter().chain(seal).collect() }
        })
    }

    /// Example 44 sends its seals so that they arrive together, at once or at the last moment, or one after the other.
    fn delays(&self, plot: &mut Plot, geography: &Geography) -> [Duration; 2] {
        if plot.lie != Lie::Example44 {
            return Default::default();
        }
        let nearest = |side: &Vec<_>| side.iter().map(|&peer| geography.one_way(peer)).min();
        let [first, second] = self.sides.each_ref().map(|side| nearest(side).unwrap_or_default());
        let [late, gap] = [LATEST_SEAL_MS, LONGEST_GAP_MS].map(|most| {
            let choices = [0, plot.rng.random_range(0..=most)];
            Duration::from_millis(*choices.choose(&mut plot.rng).expect("there are two"))
        });
        let mut delays = [late + second.saturating_sub(first), late + first.saturating_sub(second)];
        delays[plot.rng.random_range(0..2)] += gap;
        delays
    }
}
