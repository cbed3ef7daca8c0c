//! The transfers that clients hand in: mostly good ones, and some of every kind that must not take effect.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::{Height, MAX_VALIDITY_BLOCKS, Payment, Reference, Transfer};

use super::cluster::{ACCOUNTS, Cluster};

#[derive(Default)]
pub(super) struct Clients {
    sent: Vec<Transfer>,
}

impl Clients {
    /// The next transfer, from a client that has seen the chain at `height`.
    pub(super) fn next(&mut self, cluster: &Cluster, height: Height, rng: &mut impl Rng) -> Transfer {
        if let Some(&again) = self.sent.choose(rng).filter(|_| rng.random_ratio(1, 5)) {
            return again;
        }
        let sender = rng.random_range(0..ACCOUNTS);
        let mut payment = Payment {
            sender: cluster.allocations[sender].address,
            receiver: cluster.allocations[rng.random_range(0..ACCOUNTS)].address,
            amount: rng.random_range(1..16),
            reference: Reference((self.sent.len() as u128).to_le_bytes()),
            expires: height + MAX_VALIDITY_BLOCKS * 3 / 4,
        };
        match rng.random_range(0..20) {
            0..4 => payment.expires = height + rng.random_range(0..5),
            4 => payment.expires = height + MAX_VALIDITY_BLOCKS + rng.random_range(0..4),
            5 => payment.expires = Height::MAX,
            6 => payment.amount = 0,
            7 => payment.amount = u64::MAX,
            _ => {}
        }
        let transfer = cluster.sign(sender, payment);
        self.sent.push(transfer);
        transfer
    }
}
