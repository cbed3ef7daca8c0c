//! Checks signatures, and hands the good transfers to the machine.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::Code;
use tidewater_chain::{Batch, Verifier};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::{BusyAt, Outcome, Tickets, Turns, Waiter};
use crate::service::Service;

/// About a millisecond of checking, which is how long a receipt may wait for this thread.
pub(crate) const MAX_BATCH: usize = 128;

/// A transfer that comes to an idle validator goes on at once. In a steady flow, those that come within this time
/// of the last batch share one check, one wake-up of the core and one datagram.
const MIN_GAP: Duration = Duration::from_millis(2);

/// For a while after a transfer was called busy, the rest queue for blocks anyway, and the processor is what is scarce.
const BUSY_GAP: Duration = Duration::from_millis(10);
const BUSY_FOR: Duration = Duration::from_millis(500);

/// A check that seems to take longer than this was interrupted, as when the process is paused.
const MAX_REST: Duration = Duration::from_millis(10);

pub(super) async fn serve(node: Arc<Service>, turns: Arc<Turns>, tickets: Tickets, busy_at: BusyAt) {
    let (mut next_batch, mut rest) = (Instant::now(), Rest::default());
    for ticket in 0.. {
        turns.wanted().await;
        if Instant::now() < next_batch {
            sleep_until(next_batch).await;
        }
        let waiters = turns.next_batch();
        if waiters.len() < MAX_BATCH {
            let is_busy = busy_at.lock().is_some_and(|at| at.elapsed() < BUSY_FOR);
            next_batch = Instant::now() + if is_busy { BUSY_GAP } else { MIN_GAP };
        }
        let (began, doubtful) = (Instant::now(), doubtful_share(&waiters));
        let (batch, signed) = check(&node, waiters);
        if let Some(pause) = rest.after(began.elapsed().mul_f64(doubtful)) {
            next_batch = next_batch.max(Instant::now() + pause);
        }
        if !signed.is_empty() {
            // The verdicts are read on this thread, so they cannot come before the ticket is filed.
            match node.backend.submit(ticket, batch) {
                true => drop(tickets.lock().insert(ticket, signed)),
                false => signed.into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(Code::Busy))),
            }
        }
        yield_now().await;
    }
}

/// Keeps the checks for connections in the worst standing to half of the thread's time.
///
/// A stream is read one HTTP chunk for each round of the thread's tasks. With a full batch to check in every round, a
/// merchant's small chunks would come faster than they were read, however soon their turn came after that.
#[derive(Default)]
struct Rest {
    owed: Duration,
}

impl Rest {
    /// How long to check nothing, after `spent` on such connections. Pauses too short for the timer are saved up.
    fn after(&mut self, spent: Duration) -> Option<Duration> {
        self.owed += spent.min(MAX_REST);
        (self.owed >= MIN_GAP).then(|| std::mem::take(&mut self.owed))
    }
}

/// How much of a batch is from connections in the worst standing.
fn doubtful_share(waiters: &[Waiter]) -> f64 {
    let doubtful = waiters.iter().filter(|waiter| waiter.seat.standing.is_worst()).count();
    doubtful as f64 / waiters.len().max(1) as f64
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rest_is_as_long_as_the_doubtful_checks_but_never_long() {
        let mut rest = Rest::default();
        let pauses = [0, 1, 0, 1, 7, 60_000].map(|ms| rest.after(Duration::from_millis(ms)));
        assert_eq!(pauses, [None, None, None, Some(MIN_GAP), Some(Duration::from_millis(7)), Some(MAX_REST)]);
    }
}
