//! Watches the validators' statuses for what a host must do around changes of committee.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use anyhow::Result;
use tidewater_api::Membership;
use tidewater_chain::ValidatorId;
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, sleep_until};

use crate::http::Api;

const BOUNDARY_INTERVAL: Duration = Duration::from_millis(50);
const RELEASE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) enum Due {
    Fault(Fault),
    /// A leaver says that it may be switched off.
    Released(ValidatorId),
}

pub(super) struct Boundaries {
    due: Receiver<Due>,
    _watchers: Runtime,
}

impl Boundaries {
    pub(super) fn watch(plan: Arc<Plan>, host: usize) -> Result<Self> {
        let watchers = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let ((sender, due), api) = (channel(), Api::new(plan.clone())?);
        for number in 0..plan.changes.len() {
            watchers.spawn(time_faults(api.clone(), plan.clone(), number, sender.clone()));
        }
        for id in
            plan.validators_on(host).into_iter().filter(|id| plan.stake_in(plan.changes.len(), *id) == 0)
        {
            watchers.spawn(await_release(api.clone(), id, sender.clone()));
        }
        Ok(Self { due, _watchers: watchers })
    }

    pub(super) fn next(&self) -> Option<Due> {
        self.due.try_recv().ok()
    }
}

async fn await_release(api: Api, id: ValidatorId, due: Sender<Due>) {
    while api.status(id).await.is_none_or(|status| status.membership != Some(Membership::Released)) {
        sleep(RELEASE_INTERVAL).await;
    }
    let _ = due.send(Due::Released(id));
}

/// The boundary block is due a slot's time after each block that is still to come before it.
async fn time_faults(api: Api, plan: Arc<Plan>, number: usize, due: Sender<Due>) {
    let (faults, slot_s) = (&plan.changes[number].faults, f64::from(plan.scenario.slot_ms_in(number)) / 1e3);
    let Some(first) = faults.first() else { return };
    let mut left_s = 0.0;
    for validator in plan.advisers(number).into_iter().cycle() {
        sleep(BOUNDARY_INTERVAL).await;
        let Some(status) = api.status(validator).await.filter(|it| it.epoch as usize >= number) else {
            continue;
        };
        let boundary = if status.epoch as usize > number { Some(0) } else { status.boundary_height };
        left_s = boundary.map_or(f64::MAX, |it| it.saturating_sub(status.height) as f64 * slot_s);
        if left_s <= slot_s - first.at_s.min(0.0) {
            break;
        }
    }
    let now = Instant::now();
    for timed in faults {
        sleep_until(now + Duration::from_secs_f64((left_s + timed.at_s).max(0.0))).await;
        eprintln!("{:+5.1} s from boundary {}: {}", timed.at_s, number + 1, timed.fault);
        let _ = due.send(Due::Fault(timed.fault.clone()));
    }
}
