//! The chain that a plan calls for, and its keys.

use std::sync::{Arc, LazyLock};

use tidewater_chain::testing::{TestChain, account_key, validator_keys};
use tidewater_chain::{
    Accounts, Address, Allocation, Chain, Entry, EpochRecord, Genesis, KeySigner, Member, Parameters,
    Payment, Signer, Transfer, ValidatorId, Verifier,
};

use super::crypto::{StandInSigner, StandInVerifier, sign_payment};
use super::plan::{MAX_VALIDATORS, Plan};
use super::wall_clocks::LAUNCH_MS;

/// The first accounts can pay all that they are asked to. The others run dry, and their transfers compete.
pub(super) const RICH_ACCOUNTS: usize = 6;
pub(super) const ACCOUNTS: usize = 8;
pub(super) const POOR_BALANCE: u64 = 20;

/// So many more accounts, numbered on from those, have nothing at genesis.
pub(super) const NEWCOMERS: usize = 2;

/// The account that pays for a pile, in a plan that has one.
pub(super) const SPENDTHRIFT: usize = ACCOUNTS + NEWCOMERS;

/// Making keys takes longer than a whole run, so all chains share them.
static TEMPLATE: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(&[1; MAX_VALIDATORS]));

pub(super) struct Cluster {
    pub(super) chain: Arc<Chain>,
    pub(super) verifier: Arc<dyn Verifier>,
    pub(super) allocations: Vec<Allocation>,
    real_signatures: bool,
}

impl Cluster {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut allocations = TEMPLATE.allocations[..ACCOUNTS].to_vec();
        allocations[RICH_ACCOUNTS..].iter_mut().for_each(|poor| poor.balance = POOR_BALANCE);
        allocations.extend(plan.has_pile().then(|| TEMPLATE.allocations[SPENDTHRIFT]));
        let members = TEMPLATE
            .chain
            .genesis()
            .validators
            .iter()
            .zip(plan.succession.as_ref().map_or(&plan.stakes, |it| &it.founders));
        let genesis = Genesis {
            protocol: plan.protocol,
            settings: plan.money.settings(plan.protocol, None),
            name: format!("sim-{}", plan.seed),
            parameters: Parameters {
                relay_cap_percent: plan.relay_cap_percent,
                least_balance: plan.least_balance,
                slot_ms: plan.slot_ms,
                replay_window: plan.replay_window,
                start_ms: LAUNCH_MS.strict_sub_signed(plan.wall_clocks.late_launch_ms),
                ..Parameters::default()
            },
            validators: members
                .map(|(member, &stake)| Member { stake, entry: member.entry.clone() })
                .collect(),
            accounts: Accounts::of(allocations.iter().copied()).expect("the supply is small"),
        };
        let chain = Arc::new(Chain::reopen(genesis).expect("a plan's stakes are sound"));
        let verifier = verifier_on(&chain, plan.real_signatures);
        Self { chain, verifier, allocations, real_signatures: plan.real_signatures }
    }

    /// The cluster as one process has it, who knows only the epochs of its `log`. A newcomer has asked its sources for more.
    pub(super) fn as_known_to(&self, id: ValidatorId, log: &[EpochRecord]) -> Self {
        let chain = Arc::new(self.chain.at_genesis());
        chain.restore_epochs(log).expect("the validator wrote them");
        if !chain.epochs().any(|it| it.committee.contains(id)) {
            self.tell(&chain);
        }
        Self {
            verifier: verifier_on(&chain, self.real_signatures),
            chain,
            allocations: self.allocations.clone(),
            ..*self
        }
    }

    /// Gives `other` the epochs that it lacks.
    pub(super) fn tell(&self, other: &Chain) {
        for epoch in self.chain.epochs().skip(other.epochs().count()) {
            other.add_epoch(epoch.clone()).expect("there is one chain");
        }
    }

    pub(super) fn entry(&self, validator: usize) -> Entry {
        TEMPLATE.chain.genesis().validators[validator].entry.clone()
    }

    pub(super) fn signer(&self, validator: ValidatorId) -> Arc<dyn Signer> {
        match self.real_signatures {
            true => Arc::new(KeySigner::new(self.chain.clone(), validator_keys(validator))),
            false => Arc::new(StandInSigner(validator)),
        }
    }

    pub(super) fn address(&self, account: usize) -> Address {
        TEMPLATE.allocations[account].address
    }

    pub(super) fn least_balance(&self) -> u64 {
        self.chain.genesis().parameters.least_balance
    }

    /// Whether the balances allow `payment` whatever else is paid first.
    pub(super) fn can_always_pay(&self, payment: &Payment) -> bool {
        let is_rich = |address| self.allocations[..RICH_ACCOUNTS].iter().any(|it| it.address == address);
        let can_open =
            payment.amount >= self.least_balance() && self.chain.money_at(0).max_accounts.is_none();
        is_rich(payment.sender) && (is_rich(payment.receiver) || can_open)
    }

    pub(super) fn sign(&self, sender: usize, payment: Payment) -> Transfer {
        match self.real_signatures {
            true => account_key(sender as u64).sign(&self.chain.id(), payment),
            false => sign_payment(payment),
        }
    }
}

fn verifier_on(chain: &Arc<Chain>, has_real_signatures: bool) -> Arc<dyn Verifier> {
    tidewater_chain::testing::judge_as_a_node(chain);
    if has_real_signatures { chain.clone() } else { Arc::new(StandInVerifier(chain.clone())) }
}
