//! Signatures that tell whose transfer the chain has taken.
//!
//! Two payouts can make the very same payment, which the chain takes once. So each payout [marks](AccountKey::marked) its
//! signatures with its salt, and counts only what bears its own signature.

use tidewater_chain::{AccountKey, Hash, Height, Payment, Transfer};

use super::plan::Plan;

/// Who has signed a transfer with the terms of a row.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Mark {
    Own,
    /// It is just what release 0.2.0 signed for this payout, or for any other with that row and period.
    Plain,
    Other,
}

pub(super) struct Signer {
    chain_id: Hash,
    marked: AccountKey,
    /// For a payout that was begun with plain signatures.
    plain: Option<AccountKey>,
}

impl Signer {
    pub(super) fn new(seed: &[u8; 32], plan: &Plan) -> Self {
        let key = AccountKey::from_seed(seed);
        let marked = key.marked(&plan.salt);
        Self { chain_id: plan.order.chain_id, marked, plain: plan.began_without_id().then_some(key) }
    }

    /// For a transfer that was `taken` in the period that ends at `expires`. The mark counts with any last height.
    pub(super) fn mark_of(&self, taken: &Transfer, expires: Height) -> Mark {
        let payment = Payment { expires, ..taken.payment };
        match &self.plain {
            _ if taken.stands_for(&self.sign(taken.payment)) => Mark::Own,
            Some(key) if taken.stands_for(&key.sign(&self.chain_id, payment)) => Mark::Plain,
            _ => Mark::Other,
        }
    }

    pub(super) fn sign(&self, payment: Payment) -> Transfer {
        self.marked.sign(&self.chain_id, payment)
    }
}

/// A release that signed otherwise would not know an earlier one's transfers, and would pay them again.
#[test]
fn an_id_gives_the_same_transfer_in_every_release() {
    use tidewater_chain::Address;

    use super::plan::{FORMAT_WITHOUT_ID, Order, PayoutId};

    let (seed, chain_id) = ([7; 32], Hash([1; 32]));
    let (key, amount) = (AccountKey::from_seed(&seed), 5.try_into().unwrap());
    let rows = [crate::table::Row { line: 1, address: Address([2; 32]), tag: None, amount, reference: None }];
    let order = Order::new(chain_id, key.address(), &rows);
    let id = PayoutId::new(&order, 1000, 1150, 7);
    let mut plan = Plan::new(order, id).unwrap();
    let payment = plan.payment(0, &rows[0], 1150);
    let leaf = Signer::new(&seed, &plan).sign(payment).leaf();
    assert_eq!(
        [id.to_string(), leaf.to_string()],
        [
            "1000-1150-0000000000000007ea228325d269b486",
            "f7d350abbea980c4f60be196190effa901e98870c86df3799102a75b8f24aabe"
        ]
    );
    let plain = key.sign(&chain_id, payment);
    assert_eq!(Signer::new(&seed, &plan).mark_of(&plain, 1150), Mark::Other);
    plan.format = FORMAT_WITHOUT_ID;
    assert_eq!(Signer::new(&seed, &plan).mark_of(&plain, 1150), Mark::Plain);
}
