//! Takes clients' transfers, and gives each exactly one last answer.
//!
//! A transfer waits for its connection's [`turns`], and goes through [`intake`], which checks its signature, to the
//! machine, which admits it or not. The core reports admissions and final blocks on one channel, in order. So a
//! transfer admitted as pending is in no block that came before, and [`waiting`] sees every block that comes after: no
//! answer can fall between the two. All else, a transfer that was final already or seems to have expired, is
//! [`settle`]d from the archive.

mod credit;
mod intake;
mod settle;
mod standing;
mod turns;
mod waiter;
mod waiting;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::mpsc;

pub(crate) use self::credit::Credit;
pub(crate) use self::intake::MAX_BATCH;
pub(crate) use self::settle::receipt;
use self::standing::{Seat, Seats};
pub(crate) use self::turns::Caller;
use self::turns::Turns;
pub(crate) use self::waiter::{Answer, Outcome, Placed, Waiter};
use crate::runtime::{Handle, Notice};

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
    pub(crate) fn open(node: &Arc<Handle>, notices: mpsc::Receiver<Notice>) -> Self {
        let (turns, tickets, busy_at) = (Arc::<Turns>::default(), Tickets::default(), BusyAt::default());
        tokio::spawn(intake::serve(node.clone(), turns.clone(), tickets.clone(), busy_at.clone()));
        tokio::spawn(waiting::serve(node.clone(), notices, tickets, busy_at));
        Self { turns, seats: Seats::new() }
    }

    /// Room for one more [`Waiter`], unless the desk is full.
    pub(crate) fn seat(&self, caller: &Caller) -> Option<Seat> {
        self.seats.take(&caller.standing)
    }

    /// Takes up to [`MAX_BATCH`] transfers.
    pub(crate) async fn submit(&self, caller: &Arc<Caller>, waiters: Vec<Waiter>) {
        self.turns.join(caller, waiters).await;
    }
}
