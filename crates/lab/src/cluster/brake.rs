//! Slows a validator's workers, as a neighbour on its machine would. They sleep, so the queue behind them is real and the
//! other validators on this machine lose nothing.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tidewater_chain::ValidatorId;
use tidewater_validator::Job;

use crate::fault::Fault;

#[derive(Default)]
pub(super) struct Brake {
    us_per_transfer: AtomicU32,
}

impl Brake {
    /// Sets the brake of validator `me`, if `fault` is about that.
    pub(super) fn apply(&self, me: ValidatorId, fault: &Fault) {
        if let Fault::Slow { validators, us_per_transfer } = fault {
            self.us_per_transfer.store(if validators.contains(&me) { *us_per_transfer } else { 0 }, Relaxed);
        }
    }

    /// Holds up the worker that is about to do `job`.
    pub(super) fn hold_up(&self, job: &Job) {
        let transfers = match job {
            Job::Check(_, transfers) => transfers.len(),
            Job::Signatures(_, batch) => batch.ids().len(),
            Job::Forwarded(transfers) => transfers.len(),
            _ => 0,
        };
        std::thread::sleep(
            Duration::from_micros(self.us_per_transfer.load(Relaxed).into()) * transfers as u32,
        );
    }
}
