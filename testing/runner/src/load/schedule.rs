//! The transfers that a merchant will send: Poisson arrivals, Zipf accounts, each freshly signed.

use anyhow::Result;
use curve25519_dalek::Scalar;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};
use tidewater_chain::{Address, Hash, Height, Payment, Reference, Transfer, TransferId};
use tidewater_scenario::Step;
use tidewater_scenario::clock::{Micros, SECOND};
use tidewater_scenario::plan::{ACCOUNTS_FILE, Plan, accounts};
use tidewater_scenario::seed;

use crate::signer::{self, Signer};

const MAX_AMOUNT: u64 = 1000;

/// As many secrets are derived beforehand as the load's peak uses in so many seconds.
const PREPARED_SECONDS: f64 = 4.0;

/// The accounts that the load draws from.
pub(crate) struct Population {
    seed: u64,
    chain_id: Hash,
    addresses: Vec<Address>,
    /// The busiest senders with their secrets, by rank. To derive one costs half as much as the rest of a signature.
    busiest: Vec<(Address, Scalar)>,
    senders: Zipf<f64>,
    receivers: Zipf<f64>,
    /// What it takes to open an account, if every transfer is to open one.
    opening: Option<u64>,
    issuer: Option<Address>,
}

impl Population {
    /// Reads the plan's accounts.
    pub(crate) fn new(plan: &Plan, chain_id: Hash) -> Result<Self> {
        let (seed, count, profile) = (plan.scenario.seed, plan.scenario.accounts, &plan.scenario.profile);
        let mut addresses = accounts::addresses(&plan.dir.join(ACCOUNTS_FILE))?;
        anyhow::ensure!(addresses.len() as u64 >= count, "the accounts file is cut short; plan again");
        addresses.truncate(count as usize);
        let prepared = addresses.len().min((plan.scenario.peak_rate() * PREPARED_SECONDS) as usize);
        Ok(Self {
            busiest: (0..prepared).map(|rank| sender(seed, &addresses, rank)).collect(),
            seed,
            chain_id,
            addresses,
            senders: Zipf::new(count as f64, profile.sender_zipf)?,
            receivers: Zipf::new(count as f64, profile.receiver_zipf)?,
            issuer: accounts::issuer(&plan.scenario),
            opening: plan.scenario.new_receivers.then(|| accounts::least_balance(&plan.scenario)),
        })
    }

    /// A receiver, so most often a busy account.
    pub(super) fn receiver(&self, rng: &mut impl Rng) -> Address {
        self.addresses[scatter(self.draw(self.receivers, rng), self.addresses.len())]
    }

    /// So many valid transfers.
    pub(crate) fn transfers(&self, count: usize, expires: Height, rng: &mut impl Rng) -> Vec<Transfer> {
        let payments = Vec::from_iter((0..count).map(|_| self.payment(expires, rng)));
        Signer::new(rng).sign(&self.chain_id, &payments)
    }

    /// With its sender's secret.
    fn payment(&self, expires: Height, rng: &mut impl Rng) -> (Payment, Scalar) {
        let rank = self.draw(self.senders, rng);
        let (sender, secret) =
            self.busiest.get(rank).copied().unwrap_or_else(|| sender(self.seed, &self.addresses, rank));
        let payment = Payment {
            sender,
            receiver: if self.opening.is_some() { Address(rng.random()) } else { self.receiver(rng) },
            amount: self.opening.unwrap_or(0) + rng.random_range(1..=MAX_AMOUNT),
            reference: Reference(rng.random()),
            expires,
        };
        if payment.sender == payment.receiver && self.issuer == Some(payment.sender) {
            return self.payment(expires, rng);
        }
        (payment, secret)
    }

    fn draw(&self, ranks: Zipf<f64>, rng: &mut impl Rng) -> usize {
        (rng.sample(ranks) as usize).clamp(1, self.addresses.len()) - 1
    }
}

/// The address and the secret of the account with this rank.
fn sender(seed: u64, addresses: &[Address], rank: usize) -> (Address, Scalar) {
    let number = scatter(rank, addresses.len());
    (addresses[number], signer::secret(&accounts::secret(seed, number as u64)))
}

/// The number of the account with this rank among `count`. Busy accounts with the lowest numbers would share cache lines and a
/// snapshot's pages, and take fewer bytes in a slice. The busiest is still number 0.
fn scatter(rank: usize, count: usize) -> usize {
    // A prime above any count of accounts, so no two ranks share a number.
    (rank as u64 * 2_654_435_761 % count as u64) as usize
}

/// A transfer and its time.
#[derive(Clone, Copy)]
pub(super) struct Scheduled {
    pub(super) at_us: Micros,
    pub(super) id: TransferId,
    pub(super) transfer: Transfer,
}

/// One merchant's arrivals. They do not depend on any answer: the loop is open.
pub(super) struct Schedule {
    start_us: Micros,
    /// The steps still to come, last first: when each ends, and this merchant's rate in it.
    steps: Vec<(f64, f64)>,
    /// When the next transfer is due, in seconds from the start.
    next_s: f64,
    rng: ChaCha8Rng,
    signer: Signer,
}

impl Schedule {
    pub(super) fn new(plan: &Plan, merchant: usize, start_us: Micros) -> Self {
        let (mut end_s, share) = (0.0, plan.merchants[merchant].share);
        let step = |Step { seconds, rate }| {
            end_s += seconds;
            (end_s, rate * share)
        };
        let mut steps: Vec<_> = plan.scenario.steps().into_iter().map(step).collect();
        steps.reverse();
        let rng = seed::rng(plan.scenario.seed, "load", merchant as u64);
        let signer = Signer::new(&mut seed::rng(plan.scenario.seed, "nonces", merchant as u64));
        let mut schedule = Self { start_us, steps, next_s: 0.0, rng, signer };
        schedule.advance();
        schedule
    }

    /// Signs the transfers that are due before `horizon_us`.
    pub(super) fn sign_until(
        &mut self,
        horizon_us: Micros,
        from: &Population,
        expires: Height,
    ) -> Vec<Scheduled> {
        let (mut times, mut payments) = (Vec::new(), Vec::new());
        while let Some(at_us) = self.next_us().filter(|at_us| *at_us < horizon_us) {
            payments.push(from.payment(expires, &mut self.rng));
            times.push(at_us);
            self.advance();
        }
        let transfers = self.signer.sign(&from.chain_id, &payments);
        let ids = Transfer::ids(&from.chain_id, transfers.len(), |place| transfers[place].to_bytes());
        let scheduled = |((at_us, id), transfer)| Scheduled { at_us, id, transfer };
        times.into_iter().zip(ids).zip(transfers).map(scheduled).collect()
    }

    fn next_us(&self) -> Option<Micros> {
        (!self.steps.is_empty()).then(|| self.start_us + (self.next_s * SECOND as f64) as Micros)
    }

    /// A Poisson process has no memory, so a gap that passes the end of a step is drawn anew from there.
    fn advance(&mut self) {
        while let Some(&(end_s, rate)) = self.steps.last() {
            self.next_s += self.rng.sample::<f64, _>(Exp1) / rate;
            if self.next_s < end_s {
                return;
            }
            self.next_s = end_s;
            self.steps.pop();
        }
    }
}
