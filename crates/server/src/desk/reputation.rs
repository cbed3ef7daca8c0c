//! What the desk thinks of a connection, judged only by what became of its transfers.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Credit;
use super::holding::Holding;

/// While checks are scarce, a connection in good standing gets this many for each that one in the worst gets.
const LONGEST_STRIDE: u32 = 256;

/// A connection begins in the worst standing, so that a flooder gains nothing by opening another.
pub(super) struct Reputation {
    stride: AtomicU32,
    pub(super) credit: Credit,
    pub(super) holding: Holding,
}

impl Default for Reputation {
    fn default() -> Self {
        Self { stride: LONGEST_STRIDE.into(), credit: Credit::default(), holding: Holding::default() }
    }
}

impl Reputation {
    /// How far apart its turns are.
    pub(super) fn stride(&self) -> u32 {
        self.stride.load(Relaxed)
    }

    /// Whether nothing speaks for it: it is new, or its last transfers were checked in vain.
    pub(super) fn is_worst(&self) -> bool {
        self.stride() == LONGEST_STRIDE
    }

    /// One of its transfers was new, and fit to be admitted.
    pub(super) fn raise(&self) {
        self.stride.store((self.stride() / 2).max(1), Relaxed);
        self.credit.earn();
        self.holding.earn();
    }

    /// One of its transfers was checked in vain.
    pub(super) fn lower(&self) {
        self.stride.store((self.stride() * 2).min(LONGEST_STRIDE), Relaxed);
    }
}
