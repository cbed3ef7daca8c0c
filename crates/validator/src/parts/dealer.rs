//! Chooses the relays for the pieces of our slices, and when each is sent its own.
//!
//! The code is made for losses that are spread out, but a full queue drops all that comes for some milliseconds. And in
//! a large committee, relays that all begin their long fan-outs at once are what fills such queues. So a slice that has
//! time to spare leaves a part at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::ValidatorId;
use tidewater_rotor::{CodedSlice, Seating};

use crate::{Message, Time};

/// A slice leaves in this many parts, over this long at most.
const PARTS: usize = 8;
const LONGEST_SPREAD: Duration = Duration::from_millis(48);

/// How a slice is to be sent.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Manner {
    /// With all its pieces, the extra ones through near relays.
    pub(crate) hurried: bool,
    /// By when it must have left.
    pub(crate) gone_by: Time,
}

/// One relay's pieces, and when they leave.
#[derive(Debug)]
pub(crate) struct Hand {
    pub(crate) relay: ValidatorId,
    pub(crate) pieces: Range<usize>,
    pub(crate) at: Time,
}

#[derive(Debug)]
pub(crate) struct Dealer {
    has_long_fan_outs: bool,
    /// All relays, and those near us.
    seating: Option<(Seating, Seating)>,
    /// How many more of this block's pieces the near relays may be given.
    near_room: usize,
    waiting: BTreeMap<Time, Vec<(ValidatorId, Vec<Message>)>>,
}

impl Dealer {
    pub(crate) fn new(has_long_fan_outs: bool) -> Self {
        Self { has_long_fan_outs, seating: None, near_room: 0, waiting: BTreeMap::new() }
    }

    /// Takes the relays for a new block.
    pub(crate) fn seat(&mut self, all: Seating, near: Seating) {
        // A few relays next to us, each with many long fan-outs, would overflow the queues that our slices pass through.
        self.near_room = if self.has_long_fan_outs { near.relays() / 2 } else { usize::MAX };
        self.seating = Some((all, near));
    }

    pub(crate) fn deal(
        &mut self,
        now: Time,
        coded: &CodedSlice,
        manner: Manner,
        rng: &mut impl Rng,
    ) -> Vec<Hand> {
        let Some((all, near)) = &self.seating else { return Vec::new() };
        let needed = usize::from(coded.slice().header.needed);
        let hands = if manner.hurried && self.near_room >= needed {
            self.near_room -= needed;
            // Enough to rebuild it go through relays near us, which is hardly a detour on the way to anyone.
            let at_large = coded.total() - needed;
            [all.deal(0..at_large, rng), near.deal(at_large..coded.total(), rng)].concat()
        } else {
            all.deal(0..coded.usual(), rng)
        };
        let longest = if self.has_long_fan_outs { LONGEST_SPREAD } else { Duration::ZERO };
        let (step, count) = (manner.gone_by.saturating_sub(now).min(longest) / PARTS as u32, hands.len());
        let at = |place: usize| now + step * (place * PARTS / count) as u32;
        (0..).zip(hands).map(|(place, (relay, pieces))| Hand { relay, pieces, at: at(place) }).collect()
    }

    pub(crate) fn hold(&mut self, hand: &Hand, messages: Vec<Message>) {
        self.waiting.entry(hand.at).or_default().push((hand.relay, messages));
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        self.waiting.first_key_value().map(|(&at, _)| at)
    }

    pub(crate) fn take_due(&mut self, now: Time) -> impl Iterator<Item = (ValidatorId, Vec<Message>)> {
        self.waiting.extract_if(..=now, |_, _| true).flat_map(|(_, hands)| hands)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewater_chain::testing::TestChain;
    use tidewater_rotor::Relays;

    use super::*;

    /// When each hand of a full slice leaves, in milliseconds.
    fn departures(validators: usize, gone_by_ms: u64) -> Vec<u128> {
        let (test, mut rng) = (TestChain::new(&vec![1; validators]), ChaCha8Rng::seed_from_u64(1));
        let relays = Relays::new(test.chain.committee(1), None);
        let mut dealer = Dealer::new(crate::Tuning::default().has_long_fan_outs(validators));
        dealer.seat(relays.seat(|_| true, &mut rng), relays.seat(|_| true, &mut rng));
        let coded = CodedSlice::encode(1, 0, false, vec![0; 128 << 10], &test.signer(0));
        let manner = Manner { hurried: false, gone_by: Time::from_millis(gone_by_ms) };
        dealer.deal(Time::ZERO, &coded, manner, &mut rng).iter().map(|hand| hand.at.as_millis()).collect()
    }

    #[test]
    fn a_slice_is_spread_only_in_a_large_committee_and_only_over_the_time_that_it_has() {
        let last = |validators, gone_by_ms| departures(validators, gone_by_ms).into_iter().max().unwrap();
        assert_eq!([last(200, 400), last(200, 16), last(200, 0), last(16, 400)], [42, 14, 0, 0]);
        assert_eq!(departures(200, 400).into_iter().filter(|&at| at == 0).count(), 128 / PARTS);
    }
}
