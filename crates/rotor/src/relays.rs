//! Who relays which pieces (white paper 3.1).
//!
//! Only the leader draws relays, so it is free to leave out those it has not heard from. A relay cannot check the
//! draw. It checks instead that the piece came from the leader, and that the leader stays within its allowance.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{Committee, Stake, ValidatorId};

/// A slice has at most this many relays. The widest gives each a run of two pieces, which costs it little more than
/// one. Longer runs are cheaper still, but a few silent relays then lose the slice: see `journal/slices.md`.
const SEATS: usize = 128;

/// The relays near a leader have at least one part in this many of all the weight, so that none is overloaded.
const NEAR_PARTS: Stake = 20;

/// The pieces of a full block.
const FULL_BLOCK_PIECES: f64 = 7_680.0;

/// Each validator's weight as a relay: its stake, up to a cap.
#[derive(Debug, Clone)]
pub struct Relays {
    weights: Vec<Stake>,
}

impl Relays {
    /// Weighs `committee` so that nobody has more than `cap_percent` of an equal share.
    pub fn new(committee: &Committee, cap_percent: Option<u32>) -> Self {
        // Scaled up, so that the cap can fall between small stakes.
        let stakes: Vec<Stake> = committee.ids().map(|id| committee.stake(id) << 10).collect();
        let capped = |cap: Stake| stakes.iter().map(move |&stake| stake.min(cap));
        let (mut fair, mut unfair) = (1, Stake::MAX);
        while unfair - fair > 1 {
            let cap = fair.midpoint(unfair);
            let (top, total) = (capped(cap).max().unwrap_or(0), capped(cap).sum::<Stake>());
            let within = |percent| {
                u128::from(top) * stakes.len() as u128 * 100 <= u128::from(total) * u128::from(percent)
            };
            if cap_percent.is_none_or(within) { fair = cap } else { unfair = cap }
        }
        Self { weights: capped(fair).collect() }
    }

    /// The part of all pieces that `relay` carries while everyone is present.
    pub fn share(&self, relay: ValidatorId) -> f64 {
        self.weights[usize::from(relay)] as f64 / self.weights.iter().sum::<Stake>() as f64
    }

    /// The most pieces that `relay` forwards for one slot: three times its share of a full block, which covers
    /// absent relays and a switch of parent, and some more for the luck of the draw.
    pub fn allowance(&self, relay: ValidatorId) -> usize {
        (3.0 * FULL_BLOCK_PIECES * self.share(relay)) as usize + 64
    }

    /// Lines up the relays that are `present`, of which there must be one at least, in a random order.
    pub fn seat(&self, present: impl Fn(ValidatorId) -> bool, rng: &mut impl Rng) -> Seating {
        let mut line: Vec<_> =
            (0..).zip(self.weights.iter().copied()).filter(|&(id, _)| present(id)).collect();
        line.shuffle(rng);
        let mut end = 0;
        for (_, weight) in &mut line {
            end += *weight;
            *weight = end;
        }
        Seating { line }
    }

    /// Lines up only the relays nearest to the leader. `distance` is in coarse steps, and `None` for one that is absent.
    pub fn seat_near(&self, distance: impl Fn(ValidatorId) -> Option<u32>, rng: &mut impl Rng) -> Seating {
        let mut present: Vec<_> =
            (0..).zip(&self.weights).filter_map(|(id, &weight)| Some((distance(id)?, weight))).collect();
        present.sort_unstable();
        let (enough, mut sum) = (self.weights.iter().sum::<Stake>() / NEAR_PARTS, 0);
        let farthest = present.into_iter().find(|&(_, weight)| {
            sum += weight;
            sum >= enough
        });
        let radius = farthest.map_or(u32::MAX, |(steps, _)| steps);
        self.seat(|id| distance(id).is_some_and(|steps| steps <= radius), rng)
    }
}

/// Relays side by side on a line, each as wide as its weight.
#[derive(Debug, Clone)]
pub struct Seating {
    /// Each relay, and where its stretch ends.
    line: Vec<(ValidatorId, Stake)>,
}

impl Seating {
    /// How many relays are seated.
    pub fn relays(&self) -> usize {
        self.line.len()
    }

    /// Deals out some of a slice's `pieces` in runs.
    ///
    /// The seats are evenly spaced along the line from a random offset, so each relay gets its exact share, rounded
    /// up or down. This is the partition sampling of Definition 46, with one draw for all the bins.
    pub fn deal(&self, pieces: Range<usize>, rng: &mut impl Rng) -> Vec<(ValidatorId, Range<usize>)> {
        let length = u128::from(self.line.last().expect("some relay is present").1);
        let run = pieces.len().div_ceil(SEATS);
        let seats = pieces.len().div_ceil(run);
        let offset = rng.random_range(0..length);
        let mut hands: Vec<(ValidatorId, Range<usize>)> = Vec::new();
        for seat in 0..seats {
            let point = ((seat as u128 * length + offset) / seats as u128) as Stake;
            let (relay, _) = self.line[self.line.partition_point(|&(_, end)| end <= point)];
            let start = pieces.start + seat * run;
            let end = pieces.end.min(start + run);
            match hands.last_mut() {
                Some((same, hand)) if *same == relay => hand.end = end,
                _ => hands.push((relay, start..end)),
            }
        }
        hands
    }
}
