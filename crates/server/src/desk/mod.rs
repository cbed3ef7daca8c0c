//! Takes clients' transfers, and gives each exactly one last answer.
//!
//! A transfer takes one of the [`seats`], waits for its connection's [`turns`], and goes through [`intake`], which checks its signature, to the
//! machine, which admits it or not. The core reports admissions and final blocks on one channel, in order. So a
//! transfer admitted as pending is in no block that came before, and [`waiting`] sees every block that comes after: no
//! answer can fall between the two. All else, a transfer that was final already or seems to have expired, is
//! [`settle`]d from the archive.

mod credit;
mod holding;
mod intake;
mod seats;
mod settle;
mod standing;
mod turns;
mod waiter;
mod waiting;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

pub(crate) use self::credit::Credit;
pub(crate) use self::intake::MAX_BATCH;
pub(crate) use self::seats::{Seat, Seats};
pub(crate) use self::settle::{proven_block, receipt};
pub(crate) use self::turns::Caller;
use self::turns::Turns;
pub(crate) use self::waiter::{Answer, Outcome, Placed, Waiter};
use crate::progress::Notices;
use crate::service::Service;

/// The batches that the machine has yet to judge, by ticket.
type Tickets = Arc<Mutex<HashMap<u64, Vec<Waiter>>>>;

/// When the machine last called a transfer busy.
type BusyAt = Arc<Mutex<Option<Instant>>>;

pub(crate) struct Desk {
    turns: Arc<Turns>,
    seats: Seats,
}

impl Desk {
    /// Starts the desk's two tasks on the current runtime.
    pub(crate) fn open(node: &Arc<Service>, notices: Notices, seats: Seats) -> Self {
        let (turns, tickets, busy_at) = (Arc::<Turns>::default(), Tickets::default(), BusyAt::default());
        tokio::spawn(intake::serve(node.clone(), turns.clone(), tickets.clone(), busy_at.clone()));
        tokio::spawn(waiting::serve(node.clone(), notices, tickets, busy_at));
        Self { turns, seats }
    }

    /// Room for one more line, if there is some now.
    pub(crate) fn try_seat(&self, caller: &Caller) -> Option<Seat> {
        self.seats.try_take(&caller.standing)
    }

    /// Waits for room. Whatever else `caller` has seats for must have been submitted.
    pub(crate) async fn seat(&self, caller: &Caller) -> Seat {
        self.seats.take(&caller.standing).await
    }

    /// Takes up to [`MAX_BATCH`] transfers.
    pub(crate) async fn submit(&self, caller: &Arc<Caller>, waiters: Vec<Waiter>) {
        self.turns.join(caller, waiters).await;
    }
}
