//! Whose transfer is checked next. One client can send more than can be checked.
//!
//! This is stride scheduling. Connections take turns, one transfer a turn, and the better a connection's
//! [`Reputation`], the sooner its next turn comes. Nobody waits while there is nothing else to check.
//! The validators' `FairQueue` would not do: it has a fixed set of senders, and they are all equal.

use std::collections::{BTreeMap, VecDeque};
use std::iter::from_fn;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::reputation::Reputation;
use super::{Credit, Waiter};

/// The most that a connection hands in at once. To check so many forgeries takes a few milliseconds.
pub(crate) const MAX_BATCH: usize = 128;
/// With this many transfers unchecked, a connection's input waits.
const MAX_UNCHECKED: usize = 8 * MAX_BATCH;

/// Each is checked by threads of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    /// Connections in the worst standing.
    Strangers,
    Merchants,
}

impl Queue {
    /// The larger a batch of good signatures is, the less each costs.
    pub(super) fn batch_len(self) -> usize {
        match self {
            Self::Strangers => MAX_BATCH,
            Self::Merchants => 4 * MAX_BATCH,
        }
    }
}

/// One connection, as the desk knows it.
pub(crate) struct Caller {
    pub(super) reputation: Arc<Reputation>,
    unchecked: Mutex<VecDeque<Waiter>>,
    room: Semaphore,
}

impl Default for Caller {
    fn default() -> Self {
        Self { reputation: Arc::default(), unchecked: Mutex::default(), room: Semaphore::new(MAX_UNCHECKED) }
    }
}

impl Caller {
    fn queue(&self) -> Queue {
        if self.reputation.is_worst() { Queue::Strangers } else { Queue::Merchants }
    }

    pub(crate) fn credit(&self) -> &Credit {
        &self.reputation.credit
    }

    /// Whether it keeps shared seats from others by not reading its answers.
    pub(crate) fn is_hoarding(&self, now: Instant) -> bool {
        self.reputation.holding.is_hoarding(now)
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    /// For each queue. Together they hold exactly the callers that have transfers unchecked.
    orders: Mutex<[Order; 2]>,
    joined: [Notify; 2],
    filled: [Notify; 2],
}

#[derive(Default)]
struct Order {
    /// By when their turn is due, and then by who asked first.
    callers: BTreeMap<(u64, u64), Arc<Caller>>,
    /// When the last turn was due.
    now: u64,
    asked: u64,
}

impl Scheduler {
    fn enter(&self, orders: &mut [Order; 2], caller: &Arc<Caller>) {
        let queue = caller.queue();
        let order = &mut orders[queue as usize];
        if order.callers.is_empty() {
            self.joined[queue as usize].notify_one();
        }
        order.asked += 1;
        order
            .callers
            .insert((order.now + u64::from(caller.reputation.stride()), order.asked), caller.clone());
    }

    /// Queues up to [`MAX_BATCH`] transfers behind `caller`'s others, once it has room for them.
    pub(super) async fn join(&self, caller: &Arc<Caller>, waiters: Vec<Waiter>) {
        let Ok(room) = caller.room.acquire_many(waiters.len() as u32).await else { return };
        room.forget();
        let (mut orders, mut unchecked) = (self.orders.lock(), caller.unchecked.lock());
        if !unchecked.is_empty() {
            unchecked.extend(waiters);
        } else if !waiters.is_empty() {
            *unchecked = waiters.into();
            self.enter(&mut orders, caller);
        }
        if unchecked.len() >= caller.queue().batch_len() {
            self.filled[caller.queue() as usize].notify_waiters();
        }
    }

    /// Waits until one caller comes to have a whole batch, and would soon have to wait for room.
    pub(super) async fn filled(&self, queue: Queue) {
        self.filled[queue as usize].notified().await;
    }

    /// Waits until somebody wants a turn.
    pub(super) async fn wanted(&self, queue: Queue) {
        while self.orders.lock()[queue as usize].callers.is_empty() {
            self.joined[queue as usize].notified().await;
        }
    }

    /// The transfers of the next turns, up to the `most`.
    pub(super) fn next_batch(&self, queue: Queue, most: usize) -> Vec<Waiter> {
        let (mut orders, mut batch) = (self.orders.lock(), Vec::new());
        while let (order, room @ 1..) = (&mut orders[queue as usize], most - batch.len())
            && let Some(((due, _), caller)) = order.callers.pop_first()
        {
            order.now = due;
            let scheduler = if order.callers.is_empty() { room } else { 1 };
            let mut unchecked = caller.unchecked.lock();
            let before = unchecked.len();
            batch.reserve(scheduler.min(before));
            // Those of a client that has left are dropped, or it could fill the desk by coming and going.
            batch.extend(
                from_fn(|| unchecked.pop_front()).filter(|it| !it.client.is_closed()).take(scheduler),
            );
            caller.room.add_permits(before - unchecked.len());
            if unchecked.is_empty() {
                // An idle connection holds no memory.
                unchecked.shrink_to_fit();
            } else {
                self.enter(&mut orders, &caller);
            }
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_api::Code;
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Hash, Transfer};
    use tokio::sync::mpsc;

    use super::*;
    use crate::desk::{Answer, Outcome, Seats};

    struct Client {
        caller: Arc<Caller>,
        transfer: Transfer,
        answers: (mpsc::UnboundedSender<Answer>, mpsc::UnboundedReceiver<Answer>),
    }

    impl Client {
        fn several(count: usize) -> Vec<Self> {
            let transfer = TestChain::new(&[1]).transfer(0, 1, 5, 0, 9);
            let client = |_| Self { caller: Arc::default(), transfer, answers: mpsc::unbounded_channel() };
            (0..count).map(client).collect()
        }

        /// Says whether there was room.
        fn send(&self, scheduler: &Scheduler, count: usize) -> bool {
            let waiter = |line| Waiter {
                id: Hash::ZERO,
                transfer: self.transfer.into(),
                line: Some(line),
                arrived: Instant::now(),
                asker: Default::default(),
                client: self.answers.0.clone(),
                seat: Seats::default().try_take(&self.caller.reputation).unwrap(),
                is_taken: false,
                if_unpayable: crate::desk::IfUnpayable::IsTold,
            };
            scheduler.join(&self.caller, (0..count as u64).map(waiter).collect()).now_or_never().is_some()
        }

        fn sent(&self, waiter: &Waiter) -> bool {
            waiter.client.same_channel(&self.answers.0)
        }
    }

    #[test]
    fn a_newcomer_waits_one_round_and_a_merchant_not_even_that() {
        let (scheduler, clients) = (Scheduler::default(), Client::several(2 * MAX_BATCH));
        let (merchant, flooders) = clients.split_first().unwrap();
        assert!(flooders.iter().all(|flooder| flooder.send(&scheduler, MAX_BATCH)));
        // Judges a batch, and counts the merchant's part of it.
        let serve = |queue| {
            let (mut good, bad): (Vec<_>, _) =
                scheduler.next_batch(queue, queue.batch_len()).into_iter().partition(|w| merchant.sent(w));
            good.iter_mut().for_each(|waiter| waiter.admit(true));
            bad.into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(Code::InsufficientFunds)));
            good.len()
        };
        merchant.send(&scheduler, 1);
        assert_eq!([Queue::Strangers; 2].map(serve), [0, 1]);
        merchant.send(&scheduler, MAX_BATCH);
        assert_eq!(serve(Queue::Merchants), MAX_BATCH);
        assert!(flooders.iter().all(|flooder| flooder.caller.reputation.is_worst()));
    }

    #[test]
    fn one_in_the_worst_standing_is_served_in_full_when_alone() {
        let (scheduler, client) = (Scheduler::default(), Client::several(1).remove(0));
        while client.send(&scheduler, MAX_BATCH) {}
        for _ in 0..MAX_UNCHECKED / MAX_BATCH {
            assert!(
                scheduler
                    .next_batch(Queue::Strangers, MAX_BATCH)
                    .iter()
                    .map(|waiter| waiter.line.unwrap())
                    .eq(0..MAX_BATCH as u64)
            );
        }
        assert!(
            scheduler.wanted(Queue::Strangers).now_or_never().is_none() && client.send(&scheduler, MAX_BATCH)
        );
    }

    #[test]
    fn nothing_is_checked_for_a_client_that_has_left() {
        let (scheduler, mut client) = (Scheduler::default(), Client::several(1).remove(0));
        while client.send(&scheduler, MAX_BATCH) {}
        client.answers.1.close();
        assert!(scheduler.next_batch(Queue::Strangers, MAX_BATCH).is_empty());
        assert_eq!(client.caller.room.available_permits(), MAX_UNCHECKED);
    }
}
