//! Checks signatures, and hands the good transfers to the machine.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::Code;
use tidewater_chain::Batch;
use tidewater_validator::Admission;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::yield_now;
use tokio::time::sleep_until;

use super::refusals::Refusals;
use super::scheduler::{Queue, Scheduler};
use super::{Outcome, Waiter};
use crate::service::Service;

/// A transfer that comes to an idle validator goes on at once. In a steady flow, those that come within this time
/// of the last batch share one check, one wake-up of the core and one datagram.
const MIN_GAP: Duration = Duration::from_millis(2);

/// They are gathered for up to this long while that delays no receipt. A batch's fixed costs are most of what a transfer costs here.
const MAX_GAP: Duration = Duration::from_millis(25);

/// They use only one part in so many of the time that is left, or a block's last slices would be fuller, and its votes later.
const SLACK_ONE_IN: u32 = 4;

/// A smaller batch is checked sooner than another thread is woken and has warmed its caches.
const LEAST_HANDED_OVER: usize = 256;

/// The threads that check merchants' large batches.
pub(crate) struct Checkers {
    pub(crate) pool: Handle,
    pub(crate) threads: usize,
}

pub(super) struct Intake {
    pub(super) node: Arc<Service>,
    pub(super) scheduler: Scheduler,
    next_ticket: AtomicU64,
    /// The batches that the machine has yet to judge.
    tickets: Mutex<HashMap<u64, (Queue, Vec<Waiter>)>>,
    /// Until then no transfer gains by going on sooner.
    unhurried_until: Mutex<Instant>,
    refusals: Mutex<Refusals>,
    /// The [allowance](Refusals::allowance) may have grown.
    allowed: Notify,
}

/// The ticket of the empty batch that asks the machine for a ration.
pub(super) const RATION_TICKET: u64 = u64::MAX;

impl Intake {
    pub(super) fn new(node: Arc<Service>) -> Self {
        let (scheduler, next_ticket, tickets) = Default::default();
        Self {
            node,
            scheduler,
            next_ticket,
            tickets,
            unhurried_until: Instant::now().into(),
            refusals: Mutex::default(),
            allowed: Notify::new(),
        }
    }

    /// Checks all that comes to `queue`: on this thread, unless there are `checkers`.
    pub(super) async fn serve(self: Arc<Self>, queue: Queue, checkers: Option<Checkers>) {
        let idle = Arc::new(Semaphore::new(checkers.as_ref().map_or(1, |it| it.threads)));
        let mut last_batch = None::<Instant>;
        loop {
            self.scheduler.wanted(queue).await;
            let slack = |since| self.unhurried_until.lock().saturating_duration_since(since);
            let due = last_batch.map(|it| it + (slack(it) / SLACK_ONE_IN).clamp(MIN_GAP, MAX_GAP));
            if let Some(due) = due.filter(|&due| Instant::now() < due) {
                tokio::select! {
                    () = sleep_until(due.into()) => {}
                    () = self.scheduler.filled(queue) => {}
                }
            }
            // Transfers stay in their queues until a thread is free, so that a better standing can still overtake them.
            let thread = idle.clone().acquire_owned().await;
            let most = self.batch_len(queue).await;
            let mut waiters = self.scheduler.next_batch(queue, most);
            let is_full = waiters.len() == most;
            // A refusal may have begun while they queued.
            self.refuse_early(&mut waiters);
            if queue == Queue::Merchants {
                self.refusals.lock().unjudged += waiters.len();
            }
            last_batch = (!is_full).then(Instant::now);
            match checkers.as_ref().filter(|_| waiters.len() >= LEAST_HANDED_OVER) {
                Some(Checkers { pool, .. }) => {
                    let intake = self.clone();
                    pool.spawn_blocking(move || (intake.submit(queue, waiters), drop(thread)));
                }
                None => self.submit(queue, waiters),
            }
            if is_full {
                yield_now().await;
            }
        }
    }

    /// Strangers' lines are checked only when there is time, so merchants must not wait for them.
    async fn batch_len(&self, queue: Queue) -> usize {
        loop {
            let allowance =
                if queue == Queue::Merchants { self.refusals.lock().allowance() } else { usize::MAX };
            if allowance > 0 {
                return allowance.min(queue.batch_len());
            }
            self.allowed.notified().await;
        }
    }

    /// So many that came from `queue` are no longer on their way to the machine.
    fn release(&self, queue: Queue, count: usize) {
        if queue == Queue::Merchants && count > 0 {
            self.refusals.lock().unjudged -= count;
            self.allowed.notify_one();
        }
    }

    fn submit(&self, queue: Queue, waiters: Vec<Waiter>) {
        let count = waiters.len();
        if self.node.is_trailing() {
            self.release(queue, count);
            return waiters.into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(Code::CatchingUp)));
        }
        let (batch, signed) = check(&self.node, waiters);
        self.release(queue, count - signed.len());
        if signed.is_empty() {
            return;
        }
        // The verdicts are read on another thread, so the ticket is filed first.
        let ticket = self.next_ticket.fetch_add(1, Relaxed);
        self.tickets.lock().insert(ticket, (queue, signed));
        if !self.node.backend.submit(ticket, batch) {
            self.redeem(ticket).into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(Code::Busy)));
        }
    }

    /// For transfers that have been checked, and whose clients wait whatever the verdicts.
    pub(super) fn offer_again(&self, batch: Batch) {
        self.node.backend.submit(self.next_ticket.fetch_add(1, Relaxed), batch);
    }

    /// Those who wait for the verdicts on this batch.
    pub(super) fn redeem(&self, ticket: u64) -> Vec<Waiter> {
        let Some((queue, waiters)) = self.tickets.lock().remove(&ticket) else { return Vec::new() };
        self.release(queue, waiters.len());
        waiters
    }

    /// Notes whose lines the machine had no room for, and says whether anything was busy. Single requests go on during a refusal,
    /// so if they counted, they could keep it from ever ending.
    pub(super) fn on_verdicts(
        &self,
        waiters: &[Waiter],
        verdicts: &[Admission],
        first_ration: Option<usize>,
    ) -> bool {
        let refusal = |(waiter, verdict): (&Waiter, &Admission)| match *verdict {
            Admission::Busy { retry_after } if waiter.line.is_some() => {
                Some((waiter.transfer.payment.sender, retry_after))
            }
            _ => None,
        };
        let refused = Vec::from_iter(waiters.iter().zip(verdicts).filter_map(refusal));
        self.refusals.lock().note(Instant::now(), &refused, first_ration);
        verdicts.iter().any(|it| matches!(it, Admission::Busy { .. }))
    }

    /// How often to [ask](Self::ask_for_ration), in an overload.
    pub(super) fn ration_time(&self) -> Option<Duration> {
        self.refusals.lock().ration_time()
    }

    /// Says whether an answer will come.
    pub(super) fn ask_for_ration(&self) -> bool {
        self.node.backend.submit(RATION_TICKET, Batch::with_ids(Vec::new(), Vec::new()))
    }

    pub(super) fn on_ration(&self, ration: usize) {
        self.refusals.lock().renew(Instant::now(), ration);
        self.allowed.notify_one();
    }

    /// The machine has so far counted `used` transfers against rations.
    pub(super) fn on_used(&self, used: u64) {
        self.refusals.lock().count(used);
    }

    /// Answers the lines of streams for which the machine has no room. A request of its own costs more than its check.
    pub(super) fn refuse_early(&self, waiters: &mut Vec<Waiter>) {
        let (mut refusals, now, wait) = (self.refusals.lock(), Instant::now(), Cell::new(None));
        let is_refused = |waiter: &mut Waiter| {
            let payment = &waiter.transfer.payment;
            let is_order =
                payment.amount == 0 && self.node.chain.money_at(self.node.height() + 1).is_guardians(payment);
            wait.set(waiter.line.filter(|_| !is_order).and_then(|_| refusals.of(now, &payment.sender)));
            wait.get().is_some()
        };
        let refused = Vec::from_iter(waiters.extract_if(.., is_refused).map(|it| (it, wait.get())));
        drop(refusals);
        for (waiter, retry_after) in refused {
            waiter.answer(Outcome::Rejected { code: Code::Busy, retry_after });
        }
    }

    /// Lets batches grow until then.
    pub(super) fn take_time(&self, until: Instant) {
        let mut unhurried_until = self.unhurried_until.lock();
        *unhurried_until = until.max(*unhurried_until);
    }
}

/// Answers the forged transfers, and returns the rest.
fn check(node: &Service, mut waiters: Vec<Waiter>) -> (Batch, Vec<Waiter>) {
    let (ids, transfers) = waiters.iter().map(|waiter| (waiter.id, *waiter.transfer)).unzip();
    let batch = Batch::with_ids(ids, transfers);
    let verdicts = node.verifier.check(batch.transfers(), batch.leaves());
    let forged = Vec::from_iter((0..verdicts.len()).filter(|&place| !verdicts[place]));
    if forged.is_empty() {
        return (batch, waiters);
    }
    let mut verdicts = verdicts.into_iter();
    let forgers = waiters.extract_if(.., |_| verdicts.next() == Some(false));
    forgers.for_each(|waiter| waiter.answer(Outcome::rejected(Code::BadSignature)));
    (batch.without(&forged), waiters)
}
