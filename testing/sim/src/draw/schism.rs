//! Leaders that make two blocks for a slot, and no witnesses to stop them. [`crate::false_witnesses`] sees to that.

use rand::Rng;
use tidewater_chain::{Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::stake;

use super::faults;
use crate::plan::Plan;
use crate::{SECOND, pick};

/// `None` makes twins.
const LIES: &[Option<Lie>] =
    &[Some(Lie::Fork), Some(Lie::Fork), Some(Lie::Example44), Some(Lie::Equivocating), Some(Lie::Mix), None];

/// Gives `plan` liars who hold all that they may, and the time to lead a few windows.
pub(super) fn draw(plan: Plan, rng: &mut impl Rng) -> Plan {
    let liars: &[Stake] = pick(rng, &[&[19], &[10, 9]]);
    let weights: Vec<f64> = (0..rng.random_range(2..=3)).map(|_| rng.random_range(1.0..3.0)).collect();
    // Two blocks are certified most easily if the honest stake can be halved.
    let honest = match rng.random_ratio(3, 4) {
        true => [40, 41].map(|half| stake::apportion(half, &weights)).concat(),
        false => stake::apportion(81, &[&weights[..], &[2.0]].concat()),
    };
    let mut plan = Plan {
        stakes: [liars, &honest].concat(),
        byzantine: (0..liars.len() as ValidatorId).collect(),
        lie: pick(rng, LIES),
        forgetful: Vec::new(),
        doomed: Vec::new(),
        heal_at: rng.random_range(10 * SECOND..30 * SECOND),
        is_schism: true,
        ..plan
    };
    plan.faults = faults::draw(&plan, rng);
    plan
}
