//! When the operators of a run or a forecast may confirm a disk (`docs/design/restarts.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_chain::{ValidatorId, quorum};

use crate::fault::{Disk, Fault, Timed};
use crate::plan::Plan;

/// How often an operator looks whether its validator waits for a confirmation.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// What the faults so far, on all hosts, have made of the validators' votes.
#[derive(Default)]
pub struct Outages {
    stopped: BTreeSet<ValidatorId>,
    /// These vote only once they have passed a fence, and the lab does not see when that is.
    lost_log: BTreeSet<ValidatorId>,
    /// So do these, unless their operators confirm.
    lost_anchor: BTreeSet<ValidatorId>,
    is_disturbed: bool,
    /// How many there have been. The lab is told of none that come from outside.
    noted: usize,
}

impl Outages {
    /// Takes in a fault as it strikes.
    pub fn note(&mut self, fault: &Fault) {
        self.noted += 1;
        match fault {
            Fault::Kill { validators } | Fault::Pause { validators } => self.stopped.extend(validators),
            Fault::Resume { validators } => self.stopped.retain(|id| !validators.contains(id)),
            Fault::Restart { validators, disk, reboot } => {
                self.stopped.retain(|id| !validators.contains(id));
                self.lost_log.extend(validators.iter().filter(|_| *disk != Disk::Intact));
                self.lost_anchor.extend(validators.iter().filter(|_| *reboot));
            }
            Fault::Partition { .. } | Fault::Degrade { .. } => self.is_disturbed = true,
            Fault::Heal => self.is_disturbed = false,
            Fault::Backup { .. } | Fault::Slow { .. } => {}
        }
    }

    /// Whether that validator runs, has been rebooted, and may get no fence. Any other must come back unaided.
    pub fn may_need_operator(&self, id: ValidatorId, plan: &Plan) -> bool {
        let cuts_its_power = |timed: &Timed| timed.outside && timed.fault.victims().contains(&id);
        let is_rebooted = self.lost_anchor.contains(&id) || plan.faults.iter().any(cuts_its_power);
        is_rebooted && !self.stopped.contains(&id) && self.may_lack_voters(plan)
    }

    /// Whether no more than 60% of the stake is sure to vote unaided.
    fn may_lack_voters(&self, plan: &Plan) -> bool {
        let out = [&self.stopped, &self.lost_log, &self.lost_anchor];
        let votes = |id: &_| plan.is_honest(*id) && !out.iter().any(|those| those.contains(id));
        let (voting, total) = (plan.stake_of(plan.ids().filter(votes)), plan.stake_of(plan.ids()));
        self.is_disturbed
            || !self.is_past_faults_from_outside(&plan.faults)
            || u128::from(voting) * 100 <= u128::from(total) * u128::from(quorum::CERTIFICATE)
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
