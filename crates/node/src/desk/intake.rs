//! Checks signatures, and hands the good transfers to the machine.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::Code;
use tidewater_chain::{Batch, Verifier};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::{BusyAt, Outcome, Tickets, Turns, Waiter};
use crate::runtime::Handle;

/// About a millisecond of checking, which is how long a receipt may wait for this thread.
pub(crate) const MAX_BATCH: usize = 128;

/// A transfer that comes to an idle validator goes on at once. In a steady flow, those that come within this time
/// of the last batch share one check, one wake-up of the core and one datagram.
const MIN_GAP: Duration = Duration::from_millis(2);

/// For a while after a transfer was called busy, the rest queue for blocks anyway, and the processor is what is scarce.
const BUSY_GAP: Duration = Duration::from_millis(10);
const BUSY_FOR: Duration = Duration::from_millis(500);

pub(super) async fn serve(node: Arc<Handle>, turns: Arc<Turns>, tickets: Tickets, busy_at: BusyAt) {
    let mut next_batch = Instant::now();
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
        let (batch, signed) = check(&node, waiters);
        if !signed.is_empty() {
            // The verdicts are read on this thread, so they cannot come before the ticket is filed.
            match node.submit(ticket, batch) {
                true => drop(tickets.lock().insert(ticket, signed)),
                false => signed.into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(Code::Busy))),
            }
        }
        yield_now().await;
    }
}

/// Answers the forged transfers, and returns the rest.
fn check(node: &Handle, waiters: Vec<Waiter>) -> (Batch, Vec<Waiter>) {
    let transfers: Vec<_> = waiters.iter().map(|waiter| waiter.transfer).collect();
    let (mut batch, mut signed) = (Batch::default(), Vec::with_capacity(waiters.len()));
    for (waiter, is_signed) in waiters.into_iter().zip(node.verifier.check_transfers(&transfers)) {
        if is_signed {
            batch.push(waiter.id, waiter.transfer);
            signed.push(waiter);
        } else {
            waiter.answer(Outcome::rejected(Code::BadSignature));
        }
    }
    (batch, signed)
}
