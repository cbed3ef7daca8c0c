//! The transfers that clients hand in: mostly good ones, and some of every kind that must not take effect.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::testing::BALANCE;
use tidewater_chain::{Address, GuardianOrder, Height, NONCES, Payment, Reference, Transfer};

use super::cluster::{ACCOUNTS, Cluster, NEWCOMERS, RICH_ACCOUNTS, SPENDTHRIFT};
use super::money::GUARDIANS;
use super::pick;
use super::plan::Plan;

pub(super) struct Clients {
    sent: Vec<Transfer>,
    has_guardian: bool,
}

impl Clients {
    pub(super) fn new(plan: &Plan) -> Self {
        Self { sent: Vec::new(), has_guardian: plan.money.has_guardian }
    }

    /// The next transfer, from a client that has seen the chain at `height`, and each final `balance` there.
    pub(super) fn next(
        &mut self,
        cluster: &Cluster,
        height: Height,
        balance: impl Fn(&Address) -> u64,
        rng: &mut impl Rng,
    ) -> Transfer {
        if let Some(&again) = self.sent.choose(rng).filter(|_| rng.random_ratio(1, 5)) {
            return again;
        }
        let (mut sender, receiver) = (account(rng), account(rng));
        let mut payment = Payment {
            sender: cluster.address(sender),
            receiver: cluster.address(receiver),
            amount: rng.random_range(1..16),
            reference: Reference((self.sent.len() as u128).to_le_bytes()),
            expires: height + cluster.chain.replay_window() * 3 / 4,
        };
        // On each side of the least balance: what a poor sender is left with, or what an empty account opens with.
        let least = cluster.least_balance();
        let edge = pick(rng, &[0, 0, 0, 1, least - 1, least]) + cluster.chain.money_at(height + 1).fee;
        if sender >= RICH_ACCOUNTS && balance(&payment.sender) > edge && rng.random_ratio(2, 3) {
            payment.amount = balance(&payment.sender) - edge;
        } else if balance(&payment.receiver) == 0 {
            payment.amount = pick(rng, &[payment.amount, (least - 1).max(1), least, least]);
        }
        match rng.random_range(0..20) {
            0..4 => payment.expires = height + rng.random_range(0..5),
            4 => payment.expires = height + cluster.chain.replay_window() + rng.random_range(0..4),
            5 => payment.expires = Height::MAX,
            6 if height.is_multiple_of(2) => payment.receiver = Address([0; 32]),
            6 => payment.amount = 0,
            7 => payment.amount = u64::MAX,
            _ => {}
        }
        if self.has_guardian && receiver >= RICH_ACCOUNTS && rng.random_ratio(1, 3) {
            let as_of = (height + 1).saturating_sub(pick(rng, &[0, 1, 1, 1, 2, 8]));
            let order =
                if rng.random_ratio(1, 3) { GuardianOrder::Freeze } else { GuardianOrder::Thaw { as_of } };
            sender = pick(rng, &[GUARDIANS[0], GUARDIANS[0], GUARDIANS[1], sender]);
            (payment.sender, payment.amount) = (cluster.address(sender), 0);
            payment.reference = order.reference(rng.random());
        }
        if self.has_guardian && rng.random_ratio(1, 4) {
            payment = payment.with_nonce(rng.random_range(0..NONCES)).unwrap_or(payment);
        }
        let transfer = cluster.sign(sender, payment);
        self.sent.push(transfer);
        transfer
    }
}

fn account(rng: &mut impl Rng) -> usize {
    match rng.random_range(0..ACCOUNTS) {
        rich @ ..RICH_ACCOUNTS => rich,
        _ => rng.random_range(RICH_ACCOUNTS..ACCOUNTS + NEWCOMERS),
    }
}

/// A transfer of all that the spendthrift has, and `count` small ones that it could pay for instead.
pub(super) fn overspend(cluster: &Cluster, height: Height, count: usize) -> (Transfer, Vec<Transfer>) {
    let pay = |amount, reference: usize| {
        let payment = Payment {
            sender: cluster.address(SPENDTHRIFT),
            receiver: cluster.address(0),
            amount,
            reference: Reference((reference as u128).to_le_bytes()),
            expires: height + cluster.chain.replay_window() * 3 / 4,
        };
        cluster.sign(SPENDTHRIFT, payment)
    };
    (pay(BALANCE, count), (0..count).map(|reference| pay(1, reference)).collect())
}
