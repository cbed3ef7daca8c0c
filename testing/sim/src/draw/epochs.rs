//! Changes of committee, with faults aimed at each moment on the way to a boundary and across it.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_chain::{Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::seed;

use crate::faults::Fault;
use crate::network::Weather;
use crate::plan::{MAX_VALIDATORS, Plan};
use crate::succession::{Moment, Step, Succession};
use crate::{MS, SECOND, pick};

/// From this seed on, any validator may tell any lie, proposals have rivals, and the healing may come before the changes.
/// Half of these seeds send as a large committee does.
const FIRST_WIDER_SEED: u64 = 3_001_000;

pub(super) fn draw(seed: u64, rng: &mut impl Rng) -> Plan {
    let most = pick(rng, &[1, 1, 3, 10]);
    let founders = Vec::from_iter((0..pick(rng, &[1, 4, 5, 6, 7, 9])).map(|_| rng.random_range(1..=most)));
    let mut succession = Succession::calm(founders, Vec::new());
    for _ in 0..pick(rng, &[1, 1, 2, 3]) {
        let steps = draw_change(&succession.stakes()[succession.changes.len()], most, rng);
        succession.changes.push(steps);
    }
    draw_for(seed, succession, rng)
}

pub(super) fn draw_with_intents(seed: u64, rng: &mut impl Rng) -> Plan {
    let (mut plan, upgrades) = (draw(seed, rng), rng.random_ratio(1, 4));
    let succession = plan.succession.as_mut().expect("the committee changes");
    (succession.by_intents, succession.has_rivals) = (true, false);
    if upgrades {
        succession.changes.insert(0, Vec::new());
        plan.upgrades_to = 3;
    }
    plan
}

/// Those that stay under a fifth of every committee.
pub(super) fn small_validators(succession: &Succession) -> Vec<ValidatorId> {
    let epochs = succession.stakes();
    let is_small =
        |&id: &usize| epochs.iter().all(|it| it.get(id).is_none_or(|stake| stake * 5 < it.iter().sum()));
    (0..epochs[epochs.len() - 1].len()).filter(is_small).map(|id| id as ValidatorId).collect()
}

/// The roles and faults for the changes of a calm `succession`.
pub(super) fn draw_for(seed: u64, mut succession: Succession, rng: &mut impl Rng) -> Plan {
    succession.stifled = pick(rng, &[0, 0, 1, 3, 1_000]);
    succession.lateness = pick(rng, &[0, 0, 3, 15]) * SECOND;
    succession.leavers_stop = rng.random();
    let mut plan = Plan::changing(seed, succession.clone(), pick(rng, &[4, 4, 8, 16]));
    plan.protocol = pick(rng, &[1, 2, 2]);
    plan.diameter = pick(rng, &[5, 50, 100]) * MS;
    plan.has_barriers = rng.random();
    plan.real_signatures = rng.random_ratio(1, 100);
    plan.reboot_percent = pick(rng, &[0, 0, 50]);
    if rng.random_ratio(1, 4) {
        plan.draw_collectors(rng);
    }

    let mut small = small_validators(&succession);
    small.shuffle(rng);
    plan.forgetful.extend(small.pop().filter(|_| rng.random()));
    plan.byzantine.extend(
        small.pop().filter(|&id| rng.random_ratio(1, 2) && usize::from(id) < succession.founders.len()),
    );
    let lies = [Lie::Equivocating, Lie::Withholding, Lie::WithholdVotes, Lie::StaleParent];
    plan.lie = Some(pick(rng, &lies)).filter(|_| !plan.byzantine.is_empty() && rng.random_ratio(2, 3));

    if seed >= FIRST_WIDER_SEED {
        let rng = &mut seed::rng(seed, "wider", 0);
        if plan.byzantine.is_empty() {
            plan.byzantine.extend(small.pop().filter(|_| rng.random()));
        }
        let lies = [
            Lie::FalseEpoch,
            Lie::FalseEpoch,
            Lie::Mangle,
            Lie::Mix,
            Lie::FalseSnapshot,
            pick(rng, Lie::drawn()),
        ];
        if !plan.byzantine.is_empty() && rng.random_ratio(3, 4) {
            plan.lie = Some(pick(rng, &lies));
        }
        succession.has_rivals = rng.random_ratio(1, 3);
        if rng.random_ratio(1, 3) {
            plan.heal_at = rng.random_range(2 * SECOND..plan.heal_at);
        }
        if rng.random() {
            plan.draw_large_committee(rng);
        }
    }

    for epoch in 1..=succession.changes.len() as u32 {
        for moment in [Moment::Announced, Moment::Known, Moment::Near, Moment::Ended, Moment::Begun] {
            if rng.random_ratio(1, 3) {
                let brief = Plan { heal_at: pick(rng, &[300 * MS, SECOND, 4 * SECOND]), ..plan.clone() };
                let calm = (brief.heal_at, Fault::Weather(Weather::default()));
                let faults = super::faults::draw(&brief, rng).into_iter().chain([calm]);
                succession.ambushes.extend(faults.map(|(after, fault)| (epoch, moment, after, fault)));
            }
        }
    }
    // A sleeper, who may miss several epochs.
    if let Some(host) = small.pop().filter(|_| rng.random_ratio(1, 3)).map(usize::from) {
        let at = rng.random_range(0..plan.heal_at);
        plan.faults.push((at, Fault::Crash { host, after_commands: 0 }));
        plan.faults.push((rng.random_range(at..plan.heal_at) + 1, Fault::Restart(host, None)));
    }
    let rng = &mut seed::rng(seed, "archive", 0);
    succession.released_stop = rng.random_ratio(3, 4);
    // Blocks that are dropped may be lost with leavers who do not wait.
    plan.most_spare_blocks = Some(pick(rng, &[0, 0, 3, 8])).filter(|_| !succession.leavers_stop);
    Plan { succession: Some(succession), ..plan }
}

/// A change to a committee with these `stakes`: a few steps, or a whole turnover.
pub(super) fn draw_change(stakes: &[Stake], most: Stake, rng: &mut impl Rng) -> Vec<Step> {
    let mut members =
        Vec::from_iter((0..stakes.len() as ValidatorId).filter(|&id| stakes[usize::from(id)] > 0));
    members.shuffle(rng);
    let room = (MAX_VALIDATORS - stakes.len()).min(6);
    if room >= 4 && rng.random_ratio(1, 5) {
        let newcomers =
            Vec::from_iter((0..rng.random_range(4..=room)).map(|_| Step::Admit(rng.random_range(1..=most))));
        return members.into_iter().map(|id| Step::SetStake(id, 0)).chain(newcomers).collect();
    }
    let mut steps = Vec::from_iter(
        (0..pick(rng, &[0, 1, 1, 3]).min(room / 2)).map(|_| Step::Admit(rng.random_range(1..=most))),
    );
    let stays = members.pop().into_iter();
    steps.extend(members.pop().filter(|_| rng.random()).map(|id| Step::SetStake(id, 0)));
    steps.extend(members.pop().filter(|_| room > 0 && rng.random()).map(Step::ReplaceKeys));
    steps.extend(
        stays.choose(rng).filter(|_| rng.random()).map(|id| Step::SetStake(id, rng.random_range(1..=most))),
    );
    steps.extend(rng.random_ratio(1, 4).then(|| Step::BlockLimit(pick(rng, &[250, 30_000]))));
    steps
}
