//! The time in the merchants' lane that a connection has earned with its transfers.

use std::task::Waker;
use std::time::Duration;

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

/// Several times what a transfer costs to read and to answer, even when it comes alone.
const PER_TRANSFER: Duration = Duration::from_micros(500);
/// Enough to write the receipts of all that one stream may leave unanswered.
const MOST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Credit {
    left: Mutex<Duration>,
    watcher: AtomicWaker,
}

impl Credit {
    /// One of its transfers was fit to be admitted.
    pub(crate) fn earn(&self) {
        let had_none = {
            let mut left = self.left.lock();
            let more = (*left + PER_TRANSFER).min(MOST);
            std::mem::replace(&mut *left, more).is_zero()
        };
        if had_none {
            self.watcher.wake();
        }
    }

    pub(crate) fn spend(&self, time: Duration) {
        let mut left = self.left.lock();
        *left = left.saturating_sub(time);
    }

    pub(crate) fn is_left(&self) -> bool {
        !self.left.lock().is_zero()
    }

    /// Has `watcher` woken when it next earns any after having none.
    pub(crate) fn watch(&self, watcher: &Waker) {
        self.watcher.register(watcher);
    }
}
