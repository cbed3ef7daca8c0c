//! Who relays which pieces (white paper 3.1).
//!
//! Only the leader draws relays, so it is free to leave out those it has not heard from. A relay cannot check the
//! draw. It checks instead that the piece came from the leader, and that the leader stays within its allowance.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{Committee, Stake, TRANSFER_BYTES, ValidatorId, quorum};

use crate::MAX_PIECE_BYTES;
use crate::code::{MAX_PIECES, MIN_PIECES};

/// An honest leader cuts fewer slices than this that are not full, and deals at most this many again.
const SHORT_SLICES: usize = 64;
const REPEATED_SLICES: usize = 8;

/// The most that an honest leader deals for a slot: a full block at twice the pieces needed, and after a stall one slice more.
fn worst_slot_pieces(block_limit: usize) -> usize {
    let full_block = 2 * (block_limit * TRANSFER_BYTES).div_ceil(MAX_PIECE_BYTES);
    full_block + SHORT_SLICES * MIN_PIECES + (REPEATED_SLICES + 1) * MAX_PIECES
}

/// The least part of the weight that a leader is taken to seat.
const LEAST_SEATED: f64 = 0.6;

/// Each validator's weight as a relay: its stake, up to a cap.
#[derive(Debug, Clone)]
pub struct Relays {
    weights: Vec<Stake>,
}

impl Relays {
    /// Weighs `committee` so that nobody has more than `cap_percent` of an equal share.
    pub fn new(committee: &Committee, cap_percent: Option<u32>) -> Self {
        // Scaled up, so that the cap can fall between small stakes.
        let stakes: Vec<Stake> = committee.stakes().iter().map(|stake| stake << 10).collect();
        let capped = |cap: Stake| stakes.iter().map(move |&stake| stake.min(cap));
        let (mut fair, mut unfair) = (1, Stake::MAX);
        while unfair - fair > 1 {
            let cap = fair.midpoint(unfair);
            let (top, total) = (capped(cap).max().unwrap_or(0), capped(cap).sum::<Stake>());
            let within = |percent| {
                u128::from(top) * committee.count() as u128 * 100 <= u128::from(total) * u128::from(percent)
            };
            if cap_percent.is_none_or(within) { fair = cap } else { unfair = cap }
        }
        Self { weights: capped(fair).collect() }
    }

    /// The part of all pieces that `relay` carries while everyone is present.
    pub fn share(&self, relay: ValidatorId) -> f64 {
        self.weights.get(usize::from(relay)).copied().unwrap_or(0) as f64
            / self.weights.iter().sum::<Stake>() as f64
    }

    /// The most pieces that `relay` forwards for one slot: its share of the worst honest one with two fifths of the
    /// weight absent, and two more for rounding.
    pub fn allowance(&self, relay: ValidatorId, block_limit: usize) -> usize {
        (worst_slot_pieces(block_limit) as f64 * self.share(relay) / LEAST_SEATED).ceil() as usize + 2
    }

    /// Lines up the relays that are `present`, of which there must be one at least, in a random order.
    pub fn seat(&self, present: impl Fn(ValidatorId) -> bool, rng: &mut impl Rng) -> Seating {
        let mut line: Vec<_> = (0..)
            .zip(self.weights.iter().copied())
            .filter(|&(id, weight)| weight > 0 && present(id))
            .collect();
        line.shuffle(rng);
        Seating { line, whole: self.weights.iter().sum(), credits: None }
    }
}

/// The relays of one block.
#[derive(Debug, Clone)]
pub struct Seating {
    /// Each relay and its weight.
    line: Vec<(ValidatorId, Stake)>,
    /// The weight of all relays, seated or not.
    whole: Stake,
    /// How near each relay is to its next extra piece, which is due at 1.
    credits: Option<Vec<f64>>,
}

impl Seating {
    /// Unseats those who `ask` for it, in their random order, as far as the others' allowances let them take over. To be called
    /// before the first deal. Returns how many more of each hundred pieces a fifth of the weight may now hold.
    pub fn excuse(&mut self, ask: impl Fn(ValidatorId) -> bool) -> u8 {
        let share = |weight: Stake| weight as f64 / self.whole as f64;
        let before: Stake = self.line.iter().map(|&(_, weight)| weight).sum();
        let mut seated = before;
        self.line.retain(|&(relay, weight)| {
            let leaves = ask(relay) && share(seated - weight) >= LEAST_SEATED;
            seated -= if leaves { weight } else { 0 };
            !leaves
        });
        let of_liars = |seated| quorum::SOME_HONEST as f64 / share(seated);
        (of_liars(seated) - of_liars(before)).round() as u8
    }

    /// Deals out the block's next slice, which has so many `pieces`.
    ///
    /// Each relay gets its exact share of the pieces, rounded up or down. The fraction is carried to the next slice, so that
    /// its share of the whole block is nearly exact too.
    pub fn deal(&mut self, pieces: usize, rng: &mut impl Rng) -> Vec<(ValidatorId, Range<usize>)> {
        let all: u128 = self.line.iter().map(|&(_, weight)| u128::from(weight)).sum();
        let share = |&(_, weight): &(ValidatorId, Stake)| {
            let scaled = u128::from(weight) * pieces as u128;
            ((scaled / all) as usize, (scaled % all) as f64 / all as f64)
        };
        let (mut counts, fractions): (Vec<_>, Vec<_>) = self.line.iter().map(share).unzip();
        let credits = self.credits.get_or_insert_with(|| first_credits(&fractions, rng));

        // What is left goes to those who are due soonest. Reckoned in slices, that gives a tiny stake only a tiny chance.
        let due = |place: usize| match fractions[place] {
            0.0 => f64::INFINITY,
            fraction => (1.0 - credits[place]) / fraction,
        };
        let mut queue: Vec<_> = (0..counts.len()).map(|place| (due(place), place)).collect();
        let left = pieces - counts.iter().sum::<usize>();
        let (soonest, ..) =
            queue.select_nth_unstable_by(left, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        for &(_, place) in &*soonest {
            counts[place] += 1;
            credits[place] -= 1.0;
        }
        credits.iter_mut().zip(fractions).for_each(|(credit, fraction)| *credit += fraction);

        let mut end = 0;
        let hand = |(&(relay, _), count): (&(ValidatorId, Stake), usize)| {
            let start = end;
            end = start + count;
            (relay, start..end)
        };
        self.line.iter().zip(counts).filter(|&(_, count)| count > 0).map(hand).collect()
    }
}

/// Lays the fractions end to end from a random offset. Each credit is then uniform, and just as many come due in the first
/// slice as it has pieces left. This is the partition sampling of Definition 46, with one draw for all the bins.
fn first_credits(fractions: &[f64], rng: &mut impl Rng) -> Vec<f64> {
    let next = |at: &mut f64, fraction: &f64| Some(std::mem::replace(at, (*at + fraction).fract()));
    fractions.iter().scan(rng.random(), next).collect()
}
