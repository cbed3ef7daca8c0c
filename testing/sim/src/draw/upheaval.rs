//! Committees that shrink, lose their highest index or remove a liar, beside long absences, reboots and disks of mixed ages.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_chain::{Stake, ValidatorId};

use super::epochs::{draw_change, draw_for, small_validators};
use crate::faults::Fault;
use crate::plan::Plan;
use crate::succession::{Moment, Step, Succession};
use crate::{HostId, MS, Micros, SECOND, pick};

const SLOT: Micros = 400 * MS;

pub(super) fn draw(seed: u64, rng: &mut impl Rng) -> Plan {
    let removes_a_liar = rng.random_ratio(1, 3);
    let suits = |plan: &Plan| !removes_a_liar || plan.byzantine.iter().any(|id| plan.stake_of([id]) == 0);
    let mut plans = std::iter::repeat_with(|| draw_for(seed, draw_changes(rng), rng));
    let mut plan = plans.find(suits).expect("there is no end to them");
    let mut succession = plan.succession.take().expect("it has been given one");
    plan.reboot_percent = pick(rng, &[0, 50, 100, 100]);
    for epoch in 1..=succession.changes.len() as u32 {
        let reboots = if rng.random() { draw_reboots(plan.hosts().len(), rng) } else { Vec::new() };
        succession.ambushes.extend(reboots.into_iter().map(|(after, it)| (epoch, Moment::Near, after, it)));
    }
    // One validator at most has a bad disk, so that every promise is still owed.
    if plan.forgetful.is_empty() {
        let honest = small_validators(&succession).into_iter().filter(|id| !plan.byzantine.contains(id));
        plan.forgetful = Vec::from_iter(honest.choose(rng));
    }
    for host in plan.forgetful.iter().copied().map(usize::from) {
        plan.faults.extend(draw_absence(host, plan.heal_at, rng));
    }
    Plan { succession: Some(succession), ..plan }
}

fn draw_changes(rng: &mut impl Rng) -> Succession {
    let most = pick(rng, &[1, 1, 3]);
    let founders = Vec::from_iter((0..pick(rng, &[4, 7, 8, 10])).map(|_| rng.random_range(1..=most)));
    let mut succession = Succession::calm(founders, Vec::new());
    for epoch in 0..pick(rng, &[1, 2, 2, 3, 4]) {
        let stakes = &succession.stakes()[epoch];
        let steps =
            if rng.random_ratio(1, 4) { draw_change(stakes, most, rng) } else { draw_removal(stakes, rng) };
        succession.changes.push(steps);
    }
    succession
}

/// Removes a few members, in half the draws from the highest index down, and admits none.
fn draw_removal(stakes: &[Stake], rng: &mut impl Rng) -> Vec<Step> {
    let mut members = Vec::from_iter((0..stakes.len()).rev().filter(|&id| stakes[id] > 0));
    if rng.random() {
        members.shuffle(rng);
    }
    members.truncate(pick(rng, &[1, 1, 2, members.len() / 2]).min(members.len() - 1));
    members.into_iter().map(|id| Step::SetStake(id as ValidatorId, 0)).collect()
}

/// One machine, about half or all go down, from two slots before a boundary to six after it.
fn draw_reboots(hosts: usize, rng: &mut impl Rng) -> Vec<(Micros, Fault)> {
    let choices = [1 << rng.random_range(0..hosts), rng.random(), u64::MAX];
    let (struck, at) = (pick(rng, &choices), rng.random_range(0..8 * SLOT));
    let outage = |host| {
        let back = at + rng.random_range(1..4 * SLOT);
        [(at, Fault::Crash { host, after_commands: 0 }), (back, Fault::Restart(host, None))]
    };
    (0..hosts).filter(|host| struck >> host & 1 == 1).flat_map(outage).collect()
}

/// Its shares may rot. It is away for much of the run, and may come back with older shares than log, or fail to read that log.
fn draw_absence(host: HostId, heal_at: Micros, rng: &mut impl Rng) -> Vec<(Micros, Fault)> {
    let gone = rng.random_range(SECOND / 2..heal_at / 2);
    let back = rng.random_range(gone + 2..heal_at - 2);
    let crash = Fault::Crash { host, after_commands: 0 };
    let mut faults = vec![(gone, crash.clone()), (back, Fault::Restart(host, None))];
    for _ in 0..pick(rng, &[0, 1, 4]) {
        faults.push((rng.random_range(0..heal_at), Fault::RotShare(host)));
    }
    if rng.random_ratio(1, 3) {
        faults.extend([(gone / 2, Fault::BackUp(host)), (back - 1, Fault::OldShares(host))]);
    }
    if rng.random() {
        let again = (back + rng.random_range(1..4 * SECOND)).min(heal_at - 1);
        faults.extend([
            (back - 1, Fault::FailRead(host)),
            (again, crash),
            (again + 1, Fault::Restart(host, None)),
        ]);
    }
    faults
}
