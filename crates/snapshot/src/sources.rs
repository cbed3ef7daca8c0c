//! The peers that a download asks, and how much each may have under way.
//!
//! A peer earns a larger share only by delivering. So those who are silent, slow or busy, honestly or not, hold little.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use crate::message::GROUP;

/// How many peers are asked at a time. Each has 2 MB/s to spare for us even at full load.
const SEATS: usize = 32;

/// In fragments. The most fills a round trip of 300 ms at 5 MB/s.
const LEAST_WINDOW: u32 = GROUP;
const MOST_WINDOW: u32 = 32 * GROUP;

#[derive(Debug)]
struct Source {
    window: u32,
    under_way: u32,
    /// Until it first fails us, its window doubles with each round trip. After that it grows by a quarter.
    has_failed: bool,
    /// When it took its seat, or last answered a request well.
    useful_at: Time,
    /// Of those with equal room, the one with the lowest is asked.
    turn: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Sources {
    seats: BTreeMap<ValidatorId, Source>,
    turns: u64,
}

impl Sources {
    /// Gives the seats that are free, or have been of no use for `patience`, to peers from `draw`.
    pub(crate) fn renew(
        &mut self,
        now: Time,
        patience: Duration,
        draw: impl FnOnce(usize) -> Vec<ValidatorId>,
    ) {
        self.seats.retain(|_, source| now < source.useful_at + patience);
        if self.seats.len() < SEATS {
            for peer in draw(SEATS - self.seats.len()) {
                self.turns += 1;
                let source = Source {
                    window: LEAST_WINDOW,
                    under_way: 0,
                    has_failed: false,
                    useful_at: now,
                    turn: self.turns,
                };
                self.seats.entry(peer).or_insert(source);
            }
        }
    }

    pub(crate) fn dismiss(&mut self, peer: ValidatorId) {
        self.seats.remove(&peer);
    }

    /// Whom to ask for so many fragments: the one with the most room, if that is enough.
    pub(crate) fn engage(&mut self, fragments: u32) -> Option<ValidatorId> {
        let with_room = self.seats.iter_mut().filter(|(_, it)| it.under_way + fragments <= it.window);
        let (&peer, source) = with_room.max_by_key(|(_, it)| (it.window - it.under_way, Reverse(it.turn)))?;
        self.turns += 1;
        (source.under_way, source.turn) = (source.under_way + fragments, self.turns);
        Some(peer)
    }

    /// A request is over. A few lost datagrams say nothing against a peer.
    pub(crate) fn settle(&mut self, now: Time, peer: ValidatorId, asked: u32, lacking: u32) {
        let Some(source) = self.seats.get_mut(&peer) else { return };
        // What is beyond the window left before that was last halved, and says nothing new.
        let is_within = source.under_way <= source.window;
        source.under_way = source.under_way.saturating_sub(asked);
        if lacking * 4 <= asked {
            let earned = if source.has_failed { asked.div_ceil(4) } else { asked };
            (source.window, source.useful_at) = (MOST_WINDOW.min(source.window + earned), now);
        } else if is_within {
            (source.window, source.has_failed) = (LEAST_WINDOW.max(source.window / 2), true);
        }
    }
}
