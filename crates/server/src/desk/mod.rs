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
mod refusals;
mod reputation;
mod scheduler;
mod seats;
mod settle;
mod waiter;
mod waiting;

use std::sync::Arc;

use tokio::runtime::Handle;

pub(crate) use self::credit::Credit;
pub(crate) use self::intake::Checkers;
use self::intake::Intake;
use self::scheduler::Queue;
pub(crate) use self::scheduler::{Caller, MAX_BATCH};
pub(crate) use self::seats::{Seat, Seats};
pub(crate) use self::settle::receipt;
pub(crate) use self::waiter::{Answer, IfUnpayable, Outcome, Placed, Waiter};
use crate::progress::Notices;
use crate::service::Service;

/// Where the desk's work runs.
pub(crate) struct Runtimes<'a> {
    /// Takes verdicts and final blocks.
    pub(crate) desk: &'a Handle,
    /// Checks the transfers of connections in the worst standing.
    pub(crate) strangers: &'a Handle,
    /// Checks all others, with the help of the `checkers`.
    pub(crate) merchants: &'a Handle,
    pub(crate) checkers: Checkers,
}

pub(crate) struct Desk {
    intake: Arc<Intake>,
    seats: Seats,
}

impl Desk {
    /// Starts the desk's tasks.
    pub(crate) fn open(node: Arc<Service>, notices: Notices, seats: Seats, on: Runtimes) -> Self {
        let intake = Arc::new(Intake::new(node));
        on.strangers.spawn(intake.clone().serve(Queue::Strangers, None));
        on.merchants.spawn(intake.clone().serve(Queue::Merchants, Some(on.checkers)));
        on.desk.spawn(waiting::serve(intake.clone(), seats.clone(), notices));
        Self { intake, seats }
    }

    /// Room for one more line, if there is some now.
    pub(crate) fn try_seat(&self, caller: &Caller) -> Option<Seat> {
        self.seats.try_take(&caller.reputation)
    }

    /// Waits for room. Whatever else `caller` has seats for must have been submitted.
    pub(crate) async fn seat(&self, caller: &Caller) -> Seat {
        self.seats.take(&caller.reputation).await
    }

    /// Takes up to [`MAX_BATCH`] transfers.
    pub(crate) async fn submit(&self, caller: &Arc<Caller>, mut waiters: Vec<Waiter>) {
        self.intake.refuse_early(&mut waiters);
        self.intake.scheduler.join(caller, waiters).await;
    }
}
