//! Transfers that must not take effect, or not twice. They are sent beside the load and are no part of it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Address, Payment, Reference, Transfer};
use tidewater_report::record::Purpose;
use tidewater_scenario::clock::{now_us, until};
use tidewater_scenario::plan::accounts;
use tidewater_scenario::seed;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Context;

const INTERVAL: Duration = Duration::from_secs(1);

/// Sends a round of probes every second of the load, to validators at random.
pub(super) async fn probe(context: Arc<Context>) {
    let mut rng = seed::rng(context.plan.scenario.seed, "probe", 0);
    let (mut asking, count) = (JoinSet::new(), context.plan.nodes().end);
    sleep(until(context.start_us)).await;
    for round in (0..).take_while(|_| now_us() < context.end_us) {
        let mut validator = rng.random_range(0..count);
        for (purpose, transfer) in round_of_probes(&context, round, &mut rng) {
            validator = (validator + rng.random_range(1..count.max(2))) % count;
            let context = context.clone();
            asking.spawn(async move { context.submit(purpose, validator, transfer).await });
        }
        while asking.try_join_next().is_some() {}
        sleep(INTERVAL).await;
    }
    asking.join_all().await;
}

fn round_of_probes(context: &Context, round: u64, rng: &mut impl Rng) -> Vec<(Purpose, Transfer)> {
    let (scenario, height) = (&context.plan.scenario, context.height.load(Ordering::Relaxed));
    let expires = height + scenario.expiry_blocks;
    let mut forged = context.population.transfers(1, expires, rng)[0];
    forged.signature.0[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8);
    let mut probes = vec![(Purpose::Forged, forged)];
    probes.extend(
        height.checked_sub(1).map(|past| (Purpose::Expired, context.population.transfers(1, past, rng)[0])),
    );
    probes.extend(context.recall(rng).map(|transfer| (Purpose::Duplicate, transfer)));
    let mut pay = |account, receiver: Option<Address>, amount| {
        let key = accounts::key(scenario.seed, account);
        let receiver = receiver.unwrap_or_else(|| context.population.receiver(rng));
        let payment =
            Payment { sender: key.address(), receiver, amount, reference: Reference(rng.random()), expires };
        key.sign(&context.chain.id(), payment)
    };
    let empty = scenario.accounts + accounts::SPARE + round;
    probes.push((Purpose::Unfunded, pay(empty, None, 1)));
    let (payer, empty) = (scenario.accounts - 1, accounts::key(scenario.seed, empty).address());
    let dust = context.chain.genesis().parameters.least_balance - 1;
    probes.push((Purpose::Dust, pay(payer, Some(empty), dust)));
    if round < accounts::SPARE {
        probes.extend([(); 2].map(|()| {
            (Purpose::Overspend, pay(scenario.accounts + round, None, accounts::balance(scenario) / 3 * 2))
        }));
    }
    probes
}
