//! Validators that come back to a chain that has left them far behind, and so join from a snapshot.
//!
//! Random outages are mostly too short for that. Here liars are often the kind that aim at snapshots, and the joiner may be
//! killed again while it fetches one, or just after it has leapt.

use rand::Rng;
use tidewater_scenario::lie::Lie;

use super::faults;
use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::{MS, SECOND, pick};

/// In a cluster of a few large stakes, nobody may be small enough to lose its disk.
const CASTINGS: usize = 8;

/// Gives `plan` some who may lose their disks, and such outages for them besides the usual faults.
pub(super) fn draw(mut plan: Plan, rng: &mut impl Rng) -> Plan {
    for _ in 0..CASTINGS {
        if plan.forgetful.is_empty() {
            (plan.byzantine, plan.lie, plan.doomed) = Default::default();
            plan.cast_roles(rng);
        }
    }
    plan.faults = faults::draw(&plan, rng);
    plan.transfers_per_s = pick(rng, &[4, 10, 40]);
    if plan.lie.is_some() && rng.random() {
        plan.lie = Some(Lie::FalseSnapshot);
    }
    let returns_at = plan.heal_at + rng.random_range(2 * SECOND..14 * SECOND);
    for host in plan.forgetful.iter().map(|&id| usize::from(id)) {
        let mishap = pick(rng, &[Some(Mishap::Empty), Some(Mishap::Empty), Some(Mishap::Old), None]);
        let (left_at, again_at) =
            (rng.random_range(0..plan.heal_at), returns_at + rng.random_range(0..3 * SECOND));
        let crash = Fault::Crash { host, after_commands: 0 };
        plan.faults.extend([(left_at, crash.clone()), (returns_at, Fault::Restart(host, mishap))]);
        if rng.random() {
            plan.faults.extend([(again_at, crash), (again_at + 100 * MS, Fault::Restart(host, None))]);
        }
    }
    plan.faults.sort_by_key(|(at, _)| *at);
    Plan { heal_at: returns_at + 4 * SECOND, is_join: true, ..plan }
}
