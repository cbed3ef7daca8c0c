//! Room for the lines that clients send, from their arrival until the socket has taken their answers.
//!
//! Nobody is refused for want of a seat: its input waits. So that no client can make another wait, seats are of three kinds.
//! Each connection has a few of its own. *Open* ones are for whoever comes first. *Reserved* ones take a *pass*, which only
//! a new and good transfer earns, so filling those costs about as much as filling the chain.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use tidewater_chain::Rules;

use super::reputation::Reputation;

/// All that a connection can count on, whatever others do. It is enough to earn passes with.
const OWN_SEATS: usize = 16;
/// The most shared seats that one connection holds, unless the chain's blocks hold more in a second.
const MAX_BORROWED: usize = 65_536;
/// They rise no further than so many times, however short the slots are.
const LARGEST_RISE: usize = 8;
/// Anyone can keep these full, so there are only enough for one connection.
const OPEN_SEATS: usize = MAX_BORROWED;
/// There are reserved seats for so many connections. By default that is eight full blocks' worth, or about 150 MB of receipts.
const RESERVED_CONNECTIONS: usize = 3;

/// The shared seats. Lanes that take the last one at the same moment may each get it.
#[derive(Clone, Default)]
pub(crate) struct Seats {
    open: Taken,
    reserved: Taken,
    /// How many transfers the chain's blocks hold in a second.
    chain_rate: Arc<AtomicUsize>,
}

type Taken = Arc<AtomicUsize>;

/// One line's room.
pub(crate) struct Seat {
    pub(super) reputation: Arc<Reputation>,
    borrowed_from: Option<Taken>,
    answered_at: Option<Instant>,
}

impl Seats {
    /// Keeps enough for one merchant to fill the blocks of these `rules`.
    pub(super) fn follow(&self, rules: &Rules) {
        self.chain_rate.store(rules.block_limit() * 1000 / rules.slot_ms as usize, Relaxed);
    }

    fn most_borrowed(&self) -> usize {
        self.chain_rate.load(Relaxed).clamp(MAX_BORROWED, LARGEST_RISE * MAX_BORROWED)
    }

    pub(super) fn try_take(&self, reputation: &Arc<Reputation>) -> Option<Seat> {
        let mut counts = reputation.holding.counts.lock();
        let seat =
            |borrowed_from| Some(Seat { reputation: reputation.clone(), borrowed_from, answered_at: None });
        if counts.own < OWN_SEATS {
            counts.own += 1;
            return seat(None);
        }
        let taken = if counts.borrowed >= self.most_borrowed() {
            return None;
        } else if counts.passes > 0
            && self.reserved.load(Relaxed) < RESERVED_CONNECTIONS * self.most_borrowed()
        {
            counts.passes -= 1;
            &self.reserved
        } else {
            Some(&self.open).filter(|open| open.load(Relaxed) < OPEN_SEATS)?
        };
        counts.borrowed += 1;
        taken.fetch_add(1, Relaxed);
        seat(Some(taken.clone()))
    }

    /// One who has to wait holds seats of its own, and so is woken in the end, whatever others do.
    pub(super) async fn take(&self, reputation: &Arc<Reputation>) -> Seat {
        loop {
            match self.try_take(reputation) {
                Some(seat) => return seat,
                None => reputation.holding.changed.notified().await,
            }
        }
    }

    /// Whether half of the reserved ones are taken.
    pub(crate) fn are_short(&self) -> bool {
        self.reserved.load(Relaxed) >= RESERVED_CONNECTIONS * self.most_borrowed() / 2
    }
}

impl Seat {
    /// From now on, only the client keeps it taken.
    pub(super) fn answered(mut self) -> Self {
        let now = *self.answered_at.insert(Instant::now());
        self.reputation.holding.counts.lock().unread.get_or_insert((0, now)).0 += 1;
        self
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut counts = self.reputation.holding.counts.lock();
        match &self.borrowed_from {
            Some(taken) => {
                counts.borrowed -= 1;
                taken.fetch_sub(1, Relaxed);
            }
            None => counts.own -= 1,
        }
        if let Some(at) = self.answered_at {
            counts.unread = counts
                .unread
                .map(|(count, since)| (count - 1, since.max(at)))
                .filter(|&(count, _)| count > 0);
        }
        self.reputation.holding.changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{from_fn, repeat_with};

    use futures_util::FutureExt;

    use super::*;
    use crate::desk::holding::{PASSES_PER_TRANSFER, READING_PATIENCE};

    /// Takes all that a connection can get, if each of its transfers is `admitted` at once or else none is.
    fn take_all(seats: &Seats, reputation: &Arc<Reputation>, admitted: bool) -> Vec<Seat> {
        from_fn(|| seats.try_take(reputation))
            .inspect(|_| {
                if admitted {
                    reputation.raise()
                }
            })
            .collect()
    }

    #[test]
    fn strangers_however_many_leave_a_merchant_all_that_it_can_use() {
        let seats = Seats::default();
        let held =
            Vec::from_iter(repeat_with(|| take_all(&seats, &Arc::default(), false)).take(8192).flatten());
        assert_eq!(held.len(), OPEN_SEATS + 8192 * OWN_SEATS);
        assert_eq!(take_all(&seats, &Arc::default(), true).len(), OWN_SEATS + MAX_BORROWED);
    }

    #[test]
    fn a_merchant_can_keep_a_second_of_the_chains_largest_blocks_unanswered() {
        let (seats, test) = (Seats::default(), tidewater_chain::testing::TestChain::new(&[1]));
        seats.follow(&Rules { block_transfers: 30_000, slot_ms: 200, ..*test.chain.rules(1) });
        assert_eq!(take_all(&seats, &Arc::default(), true).len(), OWN_SEATS + 150_000);
    }

    #[test]
    fn the_largest_blocks_in_the_shortest_slots_give_only_so_many_seats() {
        let (seats, test) = (Seats::default(), tidewater_chain::testing::TestChain::new(&[1]));
        seats.follow(&Rules { block_transfers: 100_000, slot_ms: 100, ..*test.chain.rules(1) });
        assert_eq!(take_all(&seats, &Arc::default(), true).len(), OWN_SEATS + 524_288);
    }

    #[test]
    fn one_good_transfer_buys_only_its_passes() {
        let (seats, [stranger, client]) = (Seats::default(), <[Arc<Reputation>; 2]>::default());
        let _open = take_all(&seats, &stranger, false);
        client.raise();
        assert_eq!(take_all(&seats, &client, false).len(), OWN_SEATS + PASSES_PER_TRANSFER);
    }

    #[test]
    fn when_all_are_taken_a_newcomer_has_its_own_and_waits_for_those() {
        let (seats, newcomer) = (Seats::default(), Arc::default());
        let _all = [(); 4].map(|()| take_all(&seats, &Arc::default(), true));
        let mut own = take_all(&seats, &newcomer, true);
        let mut next = Box::pin(seats.take(&newcomer));
        assert!(seats.are_short() && own.len() == OWN_SEATS && next.as_mut().now_or_never().is_none());
        own.pop();
        assert!(next.now_or_never().is_some());
    }

    #[test]
    fn only_one_who_leaves_answers_unread_for_long_is_hoarding() {
        let (seats, client, before) = (Seats::default(), Arc::<Reputation>::default(), Instant::now());
        let mut held = take_all(&seats, &client, false);
        let is_hoarding_later = || client.holding.is_hoarding(Instant::now() + READING_PATIENCE);
        assert!(!is_hoarding_later());
        let unread = held.pop().map(Seat::answered);
        assert!(is_hoarding_later() && !client.holding.is_hoarding(before));
        drop(unread);
        assert!(!is_hoarding_later());
    }
}
