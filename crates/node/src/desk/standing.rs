//! What the desk thinks of a connection, judged only by what became of its transfers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Credit;
use crate::limit::{self, Limit};

/// While checks are scarce, a connection in good standing gets this many for each that one in the worst gets.
const LONGEST_STRIDE: u32 = 256;

/// Transfers that have no answer yet, or whose answer the client has not read: about 200 MB at worst.
const MAX_SEATS: usize = 262_144;
/// Once half of the seats are taken, a connection in the worst standing gets no more than this many.
const MODEST_SEATS: usize = 64;

/// A connection begins in the worst standing, so that a flooder gains nothing by opening another.
pub(super) struct Standing {
    stride: AtomicU32,
    pub(super) credit: Arc<Credit>,
}

impl Default for Standing {
    fn default() -> Self {
        Self { stride: LONGEST_STRIDE.into(), credit: Arc::default() }
    }
}

impl Standing {
    /// How far apart its turns are.
    pub(super) fn stride(&self) -> u32 {
        self.stride.load(Relaxed)
    }

    /// Whether nothing speaks for it: it is new, or its last transfers were checked in vain.
    pub(super) fn is_worst(&self) -> bool {
        self.stride() == LONGEST_STRIDE
    }

    /// One of its transfers was fit to be admitted.
    pub(super) fn raise(&self) {
        self.stride.store((self.stride() / 2).max(1), Relaxed);
        self.credit.earn();
    }

    /// One of its transfers was checked in vain.
    pub(super) fn lower(&self) {
        self.stride.store((self.stride() * 2).min(LONGEST_STRIDE), Relaxed);
    }
}

/// Room for transfers, from their arrival until their answers are read.
pub(super) struct Seats(Limit);

/// One transfer's room. It counts against the desk, and against its connection.
pub(crate) struct Seat {
    _counted: limit::Seat,
    pub(super) standing: Arc<Standing>,
}

impl Seats {
    pub(super) fn new() -> Self {
        Self(Limit::new(MAX_SEATS))
    }

    /// Without the rule for the upper half, four streams that never read their refusals would take every seat.
    pub(super) fn take(&self, standing: &Arc<Standing>) -> Option<Seat> {
        let is_greedy = standing.is_worst() && Arc::strong_count(standing) > MODEST_SEATS;
        if is_greedy && self.0.taken() >= MAX_SEATS / 2 {
            return None;
        }
        Some(Seat { _counted: self.0.take()?, standing: standing.clone() })
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn a_flooder_leaves_seats_for_newcomers_and_merchants() {
        let (seats, [flooder, newcomer, merchant]) = (Seats::new(), <[Arc<Standing>; 3]>::default());
        merchant.raise();
        let held = [flooder, newcomer, merchant].map(|of| from_fn(|| seats.take(&of)).collect::<Vec<_>>());
        assert_eq!(
            held.map(|seats| seats.len()),
            [MAX_SEATS / 2, MODEST_SEATS, MAX_SEATS / 2 - MODEST_SEATS]
        );
    }
}
