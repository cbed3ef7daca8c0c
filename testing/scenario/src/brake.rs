//! Slows a validator's workers, as a neighbour on its machine would.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tidewater_chain::ValidatorId;
use tidewater_validator::Job;

use crate::fault::Fault;

/// One validator's brake, which is off at first.
#[derive(Default)]
pub struct Brake {
    us_per_transfer: AtomicU32,
}

impl Brake {
    /// Sets the brake of validator `me`, if `fault` is about that.
    pub fn apply(&self, me: ValidatorId, fault: &Fault) {
        if let Fault::Slow { validators, us_per_transfer } = fault {
            self.us_per_transfer.store(if validators.contains(&me) { *us_per_transfer } else { 0 }, Relaxed);
        }
    }

    /// How much longer `job` takes.
    pub fn delay(&self, job: &Job) -> Duration {
        let transfers = match job {
            Job::Signatures(signatures) => signatures.transfers().len(),
            Job::Forwarded(transfers, _) => transfers.len(),
            _ => 0,
        };
        Duration::from_micros(self.us_per_transfer.load(Relaxed).into()) * transfers as u32
    }
}
