//! A count of things in use, for the API's one thread.

use std::sync::Arc;

/// Hands out at most a fixed number of seats. Taking and leaving one costs one atomic operation.
pub(crate) struct Limit {
    taken: Arc<()>,
    seats: usize,
}

/// Counts against its [`Limit`] until it is dropped.
pub(crate) struct Seat {
    _taken: Arc<()>,
}

impl Limit {
    pub(crate) fn new(seats: usize) -> Self {
        Self { taken: Arc::default(), seats }
    }

    pub(crate) fn taken(&self) -> usize {
        Arc::strong_count(&self.taken) - 1
    }

    pub(crate) fn take(&self) -> Option<Seat> {
        (self.taken() < self.seats).then(|| Seat { _taken: self.taken.clone() })
    }
}
