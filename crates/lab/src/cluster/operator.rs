//! Plays the operators, who confirm the disks of validators that too few have answered (`docs/restarts.md`).
//!
//! They never confirm a disk that has been restored. Nor do they confirm any while the plan leaves 80% of the stake honest
//! and able to answer, so a validator that waits needlessly fails the run.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_chain::{Stake, ValidatorId, quorum};
use tidewater_node::Confirmation;

use super::disk;
use crate::fault::{Disk, Fault, Timed};
use crate::plan::Plan;

pub(crate) const ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// What the faults so far, on all hosts, have made of the validators' answers.
#[derive(Default)]
pub(crate) struct Outages {
    stopped: BTreeSet<ValidatorId>,
    /// These answer nobody until they have passed a fence, and the lab does not see when that is.
    lost_log: BTreeSet<ValidatorId>,
    is_disturbed: bool,
    /// How many there have been. The lab is told of none that come from outside.
    noted: usize,
}

impl Outages {
    pub(crate) fn note(&mut self, fault: &Fault) {
        self.noted += 1;
        match fault {
            Fault::Kill { validators } | Fault::Pause { validators } => self.stopped.extend(validators),
            Fault::Resume { validators } => self.stopped.retain(|id| !validators.contains(id)),
            Fault::Restart { validators, disk } => {
                self.stopped.retain(|id| !validators.contains(id));
                self.lost_log.extend(validators.iter().filter(|_| *disk != Disk::Intact));
            }
            Fault::Partition { .. } | Fault::Degrade { .. } => self.is_disturbed = true,
            Fault::Heal => self.is_disturbed = false,
            Fault::Backup { .. } | Fault::Slow { .. } => {}
        }
    }

    /// Whether under 80% of the stake is sure to answer.
    pub(crate) fn may_lack_answers(&self, plan: &Plan) -> bool {
        let answers =
            |id: &_| plan.is_honest(*id) && !self.stopped.contains(id) && !self.lost_log.contains(id);
        let stake = |id| plan.role(id).stake;
        let (answering, total): (Stake, Stake) =
            (plan.ids().filter(answers).map(stake).sum(), plan.ids().map(stake).sum());
        self.is_disturbed
            || !self.is_past_faults_from_outside(&plan.faults)
            || u128::from(answering) * 100 < u128::from(total) * u128::from(quorum::TRUSTED_LOG)
    }

    /// Only a later fault of the lab's own shows that, and only if they have left nothing behind.
    fn is_past_faults_from_outside(&self, faults: &[Timed]) -> bool {
        let mut own = faults.iter().enumerate().filter(|(_, timed)| !timed.outside);
        let past = self.noted.checked_sub(1).and_then(|last| own.nth(last)).map_or(0, |(place, _)| place);
        let mut left = Self::default();
        faults[..past].iter().filter(|timed| timed.outside).for_each(|timed| left.note(&timed.fault));
        let is_mended = left.stopped.is_empty() && left.lost_log.is_empty() && !left.is_disturbed;
        is_mended && faults[past..].iter().all(|timed| !timed.outside)
    }
}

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
                let is_due = !outages.stopped.contains(&id) && outages.may_lack_answers(plan);
                starting.get(&id).filter(|_| is_due).cloned()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_from_outside_earns_a_later_restart_no_help_once_it_has_healed() {
        let timed = |outside, fault| Timed { at_s: 0.0, outside, fault };
        let kill = Fault::Kill { validators: vec![0] };
        let cut = Fault::Partition { sides: vec![vec![0], vec![1]], one_way: false };
        let healed = [timed(true, cut), timed(true, Fault::Heal), timed(false, kill.clone())];
        let mut outages = Outages::default();
        assert!(outages.is_past_faults_from_outside(&[]) && !outages.is_past_faults_from_outside(&healed));
        outages.note(&kill);
        assert!(outages.is_past_faults_from_outside(&healed));
        assert!(!outages.is_past_faults_from_outside(&[healed[0].clone(), healed[2].clone()]));
    }
}
