//! One host's share of the load. A transfer's reference says where and when it was meant to be sent.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;
use tidewater_chain::{Allocation, Height, Payment, Reference, Transfer, ValidatorId};
use tidewater_scenario::plan::Plan;

use super::{Nanos, nanos};
use crate::crypto::sign_payment;

/// Each validator's share of the load. The `steady` ones share it equally, unless the scenario says how many clients
/// there are. Each of those uses the first steady validator on its list, as it would in a run.
pub(super) fn shares(plan: &Plan, steady: &[ValidatorId]) -> Vec<f64> {
    let mut shares = vec![0.0; plan.roles.len()];
    if plan.scenario.clients.is_none() {
        steady.iter().for_each(|&id| shares[usize::from(id)] = 1.0 / steady.len() as f64);
        return shares;
    }
    for merchant in &plan.merchants {
        let home = merchant.validators.iter().find(|id| steady.contains(id)).unwrap_or(&steady[0]);
        shares[usize::from(*home)] += merchant.share;
    }
    shares
}

/// The Poisson arrivals of a `share` of the load, through all its steps, from `start`.
pub(super) fn schedule(plan: &Plan, share: f64, start: Nanos, rng: &mut impl Rng) -> Vec<Nanos> {
    let (mut times, mut end_s) = (Vec::new(), 0.0);
    for step in plan.scenario.steps() {
        let (mut at_s, rate) = (end_s, step.rate * share);
        end_s += step.seconds;
        let arrivals = std::iter::repeat_with(|| {
            at_s += rng.sample::<f64, _>(Exp1) / rate;
            at_s
        });
        times.extend(arrivals.take_while(|&at_s| at_s < end_s).map(|at_s| start + nanos(at_s)));
    }
    times
}

pub(super) fn transfer(
    allocations: &[Allocation],
    (host, scheduled): (ValidatorId, Nanos),
    expires: Height,
    rng: &mut impl Rng,
) -> Transfer {
    let mut account = || allocations.choose(rng).expect("there are accounts").address;
    sign_payment(Payment {
        sender: account(),
        receiver: account(),
        amount: 1,
        reference: Reference(((u128::from(host) + 1) << 64 | u128::from(scheduled)).to_le_bytes()),
        expires,
    })
}

/// The host and the time that [`transfer`] was given. For a liar's own transfer there is no such host.
pub(super) fn origin(transfer: &Transfer) -> (usize, Nanos) {
    let reference = u128::from_le_bytes(transfer.payment.reference.0);
    (((reference >> 64) as usize).wrapping_sub(1), reference as Nanos)
}
