//! Work that one thread leaves for another.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// Queues of any shape behind one lock, so that a whole batch moves for one lock and at most one wake-up.
/// It does not spin before it sleeps: many validators may share a machine.
#[derive(Default)]
pub(super) struct Mailbox<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

#[derive(Default)]
struct State<T> {
    contents: T,
    closed: bool,
}

impl<T> Mailbox<T> {
    pub(super) fn new(contents: T) -> Self {
        Self { state: Mutex::new(State { contents, closed: false }), changed: Condvar::new() }
    }

    /// Changes the contents, and wakes one taker.
    pub(super) fn put<R>(&self, put: impl FnOnce(&mut T) -> R) -> R {
        let result = self.put_quietly(put);
        self.wake();
        result
    }

    /// Wakes one taker.
    pub(super) fn wake(&self) {
        self.changed.notify_one();
    }

    /// The same, for what can wait until a taker wakes anyway.
    pub(super) fn put_quietly<R>(&self, put: impl FnOnce(&mut T) -> R) -> R {
        put(&mut self.state.lock().contents)
    }

    /// Waits until `take` finds something. `None` means that the mailbox is closed.
    pub(super) fn take<R>(&self, mut take: impl FnMut(&mut T) -> Option<R>) -> Option<R> {
        let mut state = self.state.lock();
        while !state.closed {
            match take(&mut state.contents) {
                None => self.changed.wait(&mut state),
                taken => return taken,
            }
        }
        None
    }

    /// Waits until `take` says that it took something, or until `deadline`. Returns whether it is still open.
    pub(super) fn take_until(&self, deadline: Instant, mut take: impl FnMut(&mut T) -> bool) -> bool {
        let mut state = self.state.lock();
        let mut is_due = false;
        while !state.closed && !take(&mut state.contents) && !is_due {
            is_due = self.changed.wait_until(&mut state, deadline).timed_out();
        }
        !state.closed
    }

    /// Sends every taker away. What is left is never taken, as in a crash, which the protocol survives.
    pub(super) fn close(&self) {
        self.state.lock().closed = true;
        self.changed.notify_all();
    }
}
