//! Takes clients' transfers, and gives each exactly one last answer.
//!
//! A transfer goes through [`intake`], which checks its signature, to the machine, which admits it or not. The core
//! reports admissions and final blocks on one channel, in order. So a transfer admitted as pending is in no block
//! that came before, and [`waiting`] sees every block that comes after: no answer can fall between the two. All
//! else, a transfer that was final already or seems to have expired, is [`settle`]d from the archive.

mod intake;
mod settle;
mod waiter;
mod waiting;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::mpsc;

pub(crate) use self::intake::MAX_BATCH;
pub(crate) use self::settle::receipt;
pub(crate) use self::waiter::{Answer, Outcome, Placed, Waiter};
use crate::limit::{Limit, Seat};
use crate::runtime::{Handle, Notice};

/// Transfers that have no answer yet, or whose answer the client has not read: about 200 MB at worst.
const MAX_WAITERS: usize = 262_144;
const MAX_UNCHECKED_GROUPS: usize = 1024;

/// The batches that the machine has yet to judge, by ticket.
type Tickets = Arc<Mutex<HashMap<u64, Vec<Waiter>>>>;

/// When the machine last called a transfer busy.
type BusyAt = Arc<Mutex<Option<Instant>>>;

pub(crate) struct Desk {
    unchecked: mpsc::Sender<Vec<Waiter>>,
    seats: Limit,
}

impl Desk {
    /// Starts the desk's two tasks on the current runtime.
    pub(crate) fn open(node: &Arc<Handle>, notices: mpsc::Receiver<Notice>) -> Self {
        let (unchecked, arrivals) = mpsc::channel(MAX_UNCHECKED_GROUPS);
        let (tickets, busy_at) = (Tickets::default(), BusyAt::default());
        tokio::spawn(intake::serve(node.clone(), arrivals, tickets.clone(), busy_at.clone()));
        tokio::spawn(waiting::serve(node.clone(), notices, tickets, busy_at));
        Self { unchecked, seats: Limit::new(MAX_WAITERS) }
    }

    /// Room for one more [`Waiter`], unless the desk is full.
    pub(crate) fn seat(&self) -> Option<Seat> {
        self.seats.take()
    }

    /// Takes up to [`MAX_BATCH`] transfers.
    pub(crate) async fn submit(&self, waiters: Vec<Waiter>) {
        // It fails only while the runtime is shutting down.
        let _ = self.unchecked.send(waiters).await;
    }
}
