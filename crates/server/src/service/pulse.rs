//! Tells a disk that hangs from one that is merely asked for much.

use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;

use crate::backend::PATIENCE;

/// Times one piece of the disk's work at a time. If the disk hangs, so does that one.
#[derive(Default)]
pub(super) struct Pulse(Mutex<Weak<Instant>>);

impl Pulse {
    /// The work lasts until this is dropped.
    pub(super) fn begin(&self) -> Arc<Instant> {
        let (began, mut timed) = (Arc::new(Instant::now()), self.0.lock());
        if timed.strong_count() == 0 {
            *timed = Arc::downgrade(&began);
        }
        began
    }

    pub(super) fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let _began = self.begin();
        work()
    }

    pub(super) fn has_stopped(&self) -> bool {
        self.0.lock().upgrade().is_some_and(|began| began.elapsed() >= PATIENCE)
    }
}
