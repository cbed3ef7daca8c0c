//! Signatures that tell whose transfer the chain has taken.
//!
//! Two payouts can make the very same payment, which the chain takes once. A transfer's id leaves out its signature, but a block
//! keeps it. So each payout derives Ed25519's secret nonce from its own salt too, and counts only what bears its own signature.

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, VerifyingKey};
use tidewater_chain::{AccountKey, Domain, Hash, Height, Payment, Signature, Transfer};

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
    secret: ExpandedSecretKey,
    public: VerifyingKey,
    /// For a payout that was begun with plain signatures.
    plain: Option<AccountKey>,
}

impl Signer {
    pub(super) fn new(seed: &[u8; 32], plan: &Plan) -> Self {
        let mut secret = ExpandedSecretKey::from(seed);
        // The nonce is the hash of this and the message, so it stays secret, and no two messages share one.
        secret.hash_prefix = Hash::of(&[b"tidewater/payout nonce", &secret.hash_prefix, &plan.salt.0]).0;
        let plain = plan.began_without_id().then(|| AccountKey::from_seed(seed));
        Self { chain_id: plan.order.chain_id, public: VerifyingKey::from(&secret), secret, plain }
    }

    /// For a transfer that was `taken` in the period that ends at `expires`.
    pub(super) fn mark_of(&self, taken: &Transfer, expires: Height) -> Mark {
        let payment = Payment { expires, ..taken.payment };
        match &self.plain {
            _ if *taken == self.sign(payment) => Mark::Own,
            Some(key) if *taken == key.sign(&self.chain_id, payment) => Mark::Plain,
            _ => Mark::Other,
        }
    }

    pub(super) fn sign(&self, payment: Payment) -> Transfer {
        let message = Domain::Transfer.message(&self.chain_id, &payment);
        let signature = raw_sign::<Sha512>(&self.secret, &message, &self.public);
        Transfer { payment, signature: Signature(signature.to_bytes()) }
    }
}

/// A release that signed otherwise would not know an earlier one's transfers, and would pay them again.
#[test]
fn an_id_gives_the_same_transfer_in_every_release() {
    use tidewater_chain::Address;

    use super::plan::{FORMAT_WITHOUT_ID, Order, PayoutId};

    let (seed, chain_id) = ([7; 32], Hash([1; 32]));
    let (key, amount) = (AccountKey::from_seed(&seed), 5.try_into().unwrap());
    let rows = [crate::table::Row { line: 1, address: Address([2; 32]), amount, reference: None }];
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
