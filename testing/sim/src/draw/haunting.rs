//! Most of the stake retires while a member sleeps, and its keys [come back](crate::haunting) when that member does.

use rand::Rng;
use tidewater_chain::{Stake, ValidatorId};

use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::succession::{Haunting, Moment, Route, Step, Succession, Warning};
use crate::{HostId, MS, Micros, SECOND, pick};

const SLEEPER: ValidatorId = 0;
/// A member of both committees.
const ACCOMPLICE: ValidatorId = 1;

pub(super) fn draw(seed: u64, rng: &mut impl Rng) -> Plan {
    let routes = [Route::Epochs, Route::Live, Route::Repair, Route::Snapshots, Route::Archive];
    let jams =
        |route: &Route| rng.random_ratio(if matches!(route, Route::Epochs | Route::Live) { 1 } else { 3 }, 5);
    let is_needed = seed % 5 == 4;
    let mut haunting = Haunting {
        jammed: routes.into_iter().filter(jams).collect(),
        sleeper: SLEEPER,
        ghosts: Vec::new(),
        leak_at: rng.random_range(3 * SECOND..8 * SECOND),
        from: Moment::Begun,
        warning: pick(rng, &[Warning::Sources, Warning::TrustedHash, Warning::Both]),
        has_scraps: rng.random_ratio(1, 4),
        restores: rng.random(),
    };
    let (leavers, has_accomplice) = (pick(rng, &[1, 2, 3]), rng.random_ratio(3, 4));
    let (head_start, mishap) =
        (rng.random_range(0..10 * SECOND), pick(rng, &[None, None, Some(Mishap::Empty)]));
    if is_needed {
        (haunting.from, haunting.warning) = (Moment::Ended, Warning::TrustedHash);
    }
    let mishap = mishap.filter(|_| !is_needed);
    let mut plan = Plan::haunted(seed, haunting, (leavers, has_accomplice), (head_start, mishap));
    plan.most_spare_blocks = pick(rng, &[None, Some(0), Some(0), Some(8)]);
    plan.diameter = pick(rng, &[5, 50, 100]) * MS;
    plan.succession.iter_mut().for_each(|it| it.stifled = pick(rng, &[0, 0, 3]));
    plan
}

impl Plan {
    /// So many `leavers` have 72% of the stake, and three newcomers take that over. The ghosts have a `head_start` on the sleeper.
    pub(crate) fn haunted(
        seed: u64,
        mut haunting: Haunting,
        (leavers, has_accomplice): (ValidatorId, bool),
        (head_start, mishap): (Micros, Option<Mishap>),
    ) -> Self {
        let (retiring, sleeper) = (2..2 + leavers, HostId::from(haunting.sleeper));
        let founders = [14, 14].into_iter().chain(retiring.clone().map(|_| 72 / Stake::from(leavers)));
        let steps = retiring.clone().map(|id| Step::SetStake(id, 0)).chain([Step::Admit(24); 3]);
        let from = haunting.from;
        let steps = steps.chain((from < Moment::Begun).then_some(Step::SetStake(SLEEPER, 70)));
        haunting.ghosts = retiring.chain(has_accomplice.then_some(ACCOMPLICE)).collect();
        let (leak_at, ghosts) = (haunting.leak_at, haunting.ghosts.len());
        let calm = Succession::calm(founders.collect(), vec![steps.collect()]);
        let mut plan = Self::changing(seed, Succession { haunting: Some(haunting), ..calm }, 8);
        plan.heal_at += leak_at + head_start + 10 * SECOND;
        plan.byzantine.extend(has_accomplice.then_some(ACCOMPLICE));
        plan.forgetful.extend(mishap.map(|_| SLEEPER));

        let crash = |host| Fault::Crash { host, after_commands: 0 };
        let ghosts = plan.hosts().len() - ghosts..plan.hosts().len();
        plan.faults = vec![(leak_at - SECOND, crash(sleeper)), (leak_at, Fault::LeakKeys)];
        plan.faults.extend(ghosts.clone().map(|ghost| (plan.heal_at, crash(ghost))));
        plan.faults.push((plan.heal_at, Fault::Restart(sleeper, None)));
        let returns = ghosts
            .map(|it| (0, Fault::Restart(it, None)))
            .chain([(head_start, Fault::Restart(sleeper, mishap))]);
        let ambushes = returns.map(|(after, fault)| (1, from, after, fault)).collect();
        plan.succession = plan.succession.map(|it| Succession { ambushes, ..it });
        plan
    }
}
