//! Plays the operators, who confirm the disks of validators that have lost their anchors (`docs/design/restarts.md`).
//!
//! They never confirm a disk that has been restored. Nor do they confirm any without a reboot, or while the plan leaves over
//! 60% of the stake honest and voting, so a validator that waits needlessly fails the run.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_chain::ValidatorId;
use tidewater_node::Confirmation;
use tidewater_scenario::fault::Fault;
use tidewater_scenario::outages::{Outages, ROUND_INTERVAL};
use tidewater_scenario::plan::Plan;

use super::disk;

#[derive(Default)]
struct Duties {
    outages: Outages,
    /// The data folders of those that have started, and are not known to vote. Each start has its own `Arc`.
    starting: BTreeMap<ValidatorId, Arc<PathBuf>>,
}

/// It has a thread of its own, for a validator that is paused is slow to answer.
pub(super) struct Operator(Arc<Mutex<Duties>>);

impl Operator {
    pub(super) fn start(plan: Arc<Plan>) -> Result<Self> {
        let duties = Arc::default();
        let watched = Arc::downgrade(&duties);
        thread::Builder::new().name("operator".to_owned()).spawn(move || work(&plan, &watched))?;
        Ok(Self(duties))
    }

    pub(super) fn on_fault(&self, fault: &Fault) {
        self.0.lock().outages.note(fault);
    }

    /// To be called before the validator starts.
    pub(super) fn on_start(&self, id: ValidatorId, data: PathBuf) {
        let starting = &mut self.0.lock().starting;
        match disk::is_restored(&data) {
            true => starting.remove(&id),
            false => starting.insert(id, Arc::new(data)),
        };
    }
}

fn work(plan: &Plan, duties: &Weak<Mutex<Duties>>) {
    while let Some(duties) = duties.upgrade() {
        let ids = Vec::from_iter(duties.lock().starting.keys().copied());
        for id in ids {
            let due = {
                let Duties { outages, starting } = &*duties.lock();
                starting.get(&id).filter(|_| outages.may_need_operator(id, plan)).cloned()
            };
            let Some(data) = due else { continue };
            match tidewater_node::confirm(&data) {
                Ok(Confirmation::Taken) => eprintln!("the operator of validator {id} confirms its disk"),
                Ok(Confirmation::Needless) => duties.lock().starting.retain(|_, it| !Arc::ptr_eq(it, &data)),
                _ => {}
            }
        }
        thread::sleep(ROUND_INTERVAL);
    }
}
