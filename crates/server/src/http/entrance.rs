//! Lets a few requests at a time do some work, such as to begin in a lane.
//!
//! Each address has a queue of its own, and only the first few of that stand in the common one. So a request waits for a few of
//! each other address, however many connections that has. A [`Gate`](crate::gate::Gate) would look at all who wait at each turn.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::asker::Asker;

/// So many requests begin before those that have begun are served again.
pub(super) const BEGUN_AT_ONCE: usize = 4;

pub(super) struct Entrance {
    pub(super) common: Semaphore,
    /// By origin.
    own: Mutex<HashMap<usize, Weak<Semaphore>>>,
}

impl Entrance {
    pub(super) fn new() -> Self {
        Self { common: Semaphore::new(BEGUN_AT_ONCE), own: Mutex::default() }
    }

    pub(super) async fn pass<T>(&self, work: impl Future<Output = T>) -> T {
        let own = self.queue_of(Asker::current().origin);
        let _places = (own.acquire().await, self.common.acquire().await);
        work.await
    }

    fn queue_of(&self, origin: usize) -> Arc<Semaphore> {
        let mut own = self.own.lock();
        if let Some(queue) = own.get(&origin).and_then(Weak::upgrade) {
            return queue;
        }
        if own.len() == own.capacity() {
            own.retain(|_, queue| queue.strong_count() > 0);
            let waiting = own.len();
            own.reserve(waiting);
        }
        let queue = Arc::new(Semaphore::new(BEGUN_AT_ONCE));
        own.insert(origin, Arc::downgrade(&queue));
        queue
    }
}
