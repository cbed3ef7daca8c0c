//! Checks signatures, and hands the good transfers to the machine.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::Code;
use tidewater_chain::{Batch, Verifier};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::turns::{Queue, Turns};
use super::{Outcome, Waiter};
use crate::service::Service;

/// A transfer that comes to an idle validator goes on at once. In a steady flow, those that come within this time
/// of the last batch share one check, one wake-up of the core and one datagram.
const MIN_GAP: Duration = Duration::from_millis(2);

/// For a while after a transfer was called busy, the rest queue for blocks anyway, and the processor is what is scarce.
const BUSY_GAP: Duration = Duration::from_millis(10);
const BUSY_FOR: Duration = Duration::from_millis(500);

/// A smaller batch is checked sooner than another thread is woken and has warmed its caches.
const LEAST_HANDED_OVER: usize = 64;

/// The threads that check merchants' large batches.
pub(crate) struct Checkers {
    pub(crate) pool: Handle,
    pub(crate) threads: usize,
}

pub(super) struct Intake {
    pub(super) node: Arc<Service>,
    pub(super) turns: Turns,
    next_ticket: AtomicU64,
    /// The batches that the machine has yet to judge.
    tickets: Mutex<HashMap<u64, Vec<Waiter>>>,
    /// When the machine last called a transfer busy.
    busy_at: Mutex<Option<Instant>>,
}

impl Intake {
    pub(super) fn new(node: Arc<Service>) -> Self {
        let (turns, next_ticket, tickets, busy_at) = Default::default();
        Self { node, turns, next_ticket, tickets, busy_at }
    }

    /// Checks all that comes to `queue`: on this thread, unless there are `checkers`.
    pub(super) async fn serve(self: Arc<Self>, queue: Queue, checkers: Option<Checkers>) {
        let idle = Arc::new(Semaphore::new(checkers.as_ref().map_or(1, |it| it.threads)));
        let mut next_batch = Instant::now();
        loop {
            self.turns.wanted(queue).await;
            if Instant::now() < next_batch {
                sleep_until(next_batch).await;
            }
            // Transfers stay in their queues until a thread is free, so that a better standing can still overtake them.
            let thread = idle.clone().acquire_owned().await;
            let waiters = self.turns.next_batch(queue);
            let is_full = waiters.len() == queue.batch_len();
            if !is_full {
                let is_busy = self.busy_at.lock().is_some_and(|at| at.elapsed() < BUSY_FOR);
                next_batch = Instant::now() + if is_busy { BUSY_GAP } else { MIN_GAP };
            }
            match checkers.as_ref().filter(|_| waiters.len() >= LEAST_HANDED_OVER) {
                Some(Checkers { pool, .. }) => {
                    let intake = self.clone();
                    pool.spawn_blocking(move || (intake.submit(waiters), drop(thread)));
                }
                None => self.submit(waiters),
            }
            if is_full {
                yield_now().await;
            }
        }
    }

    fn submit(&self, waiters: Vec<Waiter>) {
        let (batch, signed) = check(&self.node, waiters);
        if signed.is_empty() {
            return;
        }
        // The verdicts are read on another thread, so the ticket is filed first.
        let ticket = self.next_ticket.fetch_add(1, Relaxed);
        self.tickets.lock().insert(ticket, signed);
        if !self.node.backend.submit(ticket, batch) {
            self.redeem(ticket).into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(Code::Busy)));
        }
    }

    /// Those who wait for the verdicts on this batch.
    pub(super) fn redeem(&self, ticket: u64) -> Vec<Waiter> {
        self.tickets.lock().remove(&ticket).unwrap_or_default()
    }

    /// The machine has called a transfer busy.
    pub(super) fn on_busy(&self) {
        *self.busy_at.lock() = Some(Instant::now());
    }
}

/// Answers the forged transfers, and returns the rest.
fn check(node: &Service, waiters: Vec<Waiter>) -> (Batch, Vec<Waiter>) {
    let transfers: Vec<_> = waiters.iter().map(|waiter| *waiter.transfer).collect();
    let (mut batch, mut signed) = (Batch::default(), Vec::with_capacity(waiters.len()));
    for (waiter, is_signed) in waiters.into_iter().zip(node.verifier.check_transfers(&transfers)) {
        if is_signed {
            batch.push(waiter.id, *waiter.transfer);
            signed.push(waiter);
        } else {
            waiter.answer(Outcome::rejected(Code::BadSignature));
        }
    }
    (batch, signed)
}
