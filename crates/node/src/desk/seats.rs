//! Room for the lines that clients send, from their arrival until the socket has taken their answers.
//!
//! Nobody is refused for want of a seat: its input waits. So that no client can make another wait, seats are of three kinds.
//! Each connection has a few of its own. Half of the shared ones are for whoever comes first. The other half take a
//! *pass*, which only a newly admitted transfer earns, so filling them costs about as much as filling the chain.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::standing::Standing;

/// All that a connection can count on, whatever others do. It is enough to earn passes with.
const OWN_SEATS: usize = 16;
/// About 200 MB at worst.
const SHARED_SEATS: usize = 262_144;
/// The most shared seats that one connection holds.
const MAX_BORROWED: usize = 65_536;

/// One pays for the seat that the transfer took, and the other lets a merchant's flow grow.
const PASSES_PER_TRANSFER: usize = 2;
/// More than a connection has unchecked, and so yet to earn anything.
const MAX_PASSES: usize = 2048;

/// While seats are short, this is how long a connection may be behind with reading its answers.
const READING_PATIENCE: Duration = Duration::from_secs(1);

/// The shared seats, as a count of those that are taken.
#[derive(Clone, Default)]
pub(crate) struct Seats(Arc<Mutex<usize>>);

/// One connection's part in the seats.
#[derive(Default)]
pub(super) struct Holding {
    counts: Mutex<Counts>,
    /// It has left a seat, or earned a pass.
    changed: Notify,
}

#[derive(Default)]
struct Counts {
    own: usize,
    borrowed: usize,
    passes: usize,
    /// How many of its answers are unread, and since when there have been any.
    unread: Option<(usize, Instant)>,
}

/// One line's room.
pub(crate) struct Seat {
    pub(super) standing: Arc<Standing>,
    borrowed_from: Option<Seats>,
    is_answered: bool,
}

impl Seats {
    pub(super) fn try_take(&self, standing: &Arc<Standing>) -> Option<Seat> {
        let (mut counts, mut taken) = (standing.holding.counts.lock(), self.0.lock());
        let borrowed_from = if counts.own < OWN_SEATS {
            counts.own += 1;
            None
        } else if counts.borrowed < MAX_BORROWED && *taken < SHARED_SEATS {
            counts.passes = counts.passes.checked_sub(usize::from(*taken >= SHARED_SEATS / 2))?;
            (counts.borrowed, *taken) = (counts.borrowed + 1, *taken + 1);
            Some(self.clone())
        } else {
            return None;
        };
        Some(Seat { standing: standing.clone(), borrowed_from, is_answered: false })
    }

    /// One who has to wait holds seats of its own, and so is woken in the end, whatever others do.
    pub(super) async fn take(&self, standing: &Arc<Standing>) -> Seat {
        loop {
            match self.try_take(standing) {
                Some(seat) => return seat,
                None => standing.holding.changed.notified().await,
            }
        }
    }

    /// Whether half of those that take a pass are gone too.
    pub(crate) fn are_short(&self) -> bool {
        *self.0.lock() >= SHARED_SEATS / 4 * 3
    }
}

impl Holding {
    /// One of its transfers was fit to be admitted.
    pub(super) fn earn(&self) {
        let mut counts = self.counts.lock();
        counts.passes = (counts.passes + PASSES_PER_TRANSFER).min(MAX_PASSES);
        self.changed.notify_one();
    }

    /// Whether it keeps shared seats from others by not reading its answers.
    pub(super) fn is_hoarding(&self, now: Instant) -> bool {
        let counts = self.counts.lock();
        counts.borrowed > 0 && counts.unread.is_some_and(|(_, since)| now >= since + READING_PATIENCE)
    }
}

impl Seat {
    /// From now on, only the client keeps it taken.
    pub(super) fn answered(mut self) -> Self {
        self.is_answered = true;
        self.standing.holding.counts.lock().unread.get_or_insert_with(|| (0, Instant::now())).0 += 1;
        self
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut counts = self.standing.holding.counts.lock();
        match &self.borrowed_from {
            Some(Seats(taken)) => {
                counts.borrowed -= 1;
                *taken.lock() -= 1;
            }
            None => counts.own -= 1,
        }
        if self.is_answered {
            counts.unread =
                counts.unread.map(|(count, since)| (count - 1, since)).filter(|&(count, _)| count > 0);
        }
        self.standing.holding.changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{from_fn, repeat_with};

    use futures_util::FutureExt;

    use super::*;

    /// Takes all that a connection can get, if each of its transfers is `admitted` at once or else none is.
    fn take_all(seats: &Seats, standing: &Arc<Standing>, admitted: bool) -> Vec<Seat> {
        from_fn(|| seats.try_take(standing))
            .inspect(|_| {
                if admitted {
                    standing.raise()
                }
            })
            .collect()
    }

    #[test]
    fn strangers_however_many_leave_a_merchant_all_that_it_can_use() {
        let seats = Seats::default();
        let held =
            Vec::from_iter(repeat_with(|| take_all(&seats, &Arc::default(), false)).take(8192).flatten());
        assert_eq!(held.len(), SHARED_SEATS / 2 + 8192 * OWN_SEATS);
        assert_eq!(take_all(&seats, &Arc::default(), true).len(), OWN_SEATS + MAX_BORROWED);
    }

    #[test]
    fn one_good_transfer_buys_only_its_passes() {
        let (seats, [first, second, third]) = (Seats::default(), <[Arc<Standing>; 3]>::default());
        let _half = [first, second].map(|stranger| take_all(&seats, &stranger, false));
        third.raise();
        assert_eq!(take_all(&seats, &third, false).len(), OWN_SEATS + PASSES_PER_TRANSFER);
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
        let (seats, client, before) = (Seats::default(), Arc::<Standing>::default(), Instant::now());
        let mut held = take_all(&seats, &client, false);
        let is_hoarding_later = || client.holding.is_hoarding(Instant::now() + READING_PATIENCE);
        assert!(!is_hoarding_later());
        let unread = held.pop().map(Seat::answered);
        assert!(is_hoarding_later() && !client.holding.is_hoarding(before));
        drop(unread);
        assert!(!is_hoarding_later());
    }
}
