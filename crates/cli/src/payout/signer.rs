//! Signatures that tell whose transfer the chain has taken.
//!
//! Two payouts can make the very same payment, which the chain takes once. A transfer's id leaves out its signature, but a block
//! keeps it. So each payout derives Ed25519's secret nonce from its own salt too, and counts only what bears its own signature.

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, VerifyingKey};
use tidewater_chain::{Domain, Hash, Payment, Signature, Transfer};

use super::plan::Plan;

pub(super) struct Signer {
    chain_id: Hash,
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl Signer {
    pub(super) fn new(seed: &[u8; 32], plan: &Plan) -> Self {
        let mut secret = ExpandedSecretKey::from(seed);
        // A payout without an id may have plain signatures on their way.
        if plan.id().is_some() {
            // The nonce is the hash of this and the message, so it stays secret, and no two messages share one.
            secret.hash_prefix = Hash::of(&[b"tidewater/payout nonce", &secret.hash_prefix, &plan.salt.0]).0;
        }
        Self { chain_id: plan.order.chain_id, public: VerifyingKey::from(&secret), secret }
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
    use tidewater_chain::{AccountKey, Address};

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
    plan.format = FORMAT_WITHOUT_ID;
    assert_eq!(Signer::new(&seed, &plan).sign(payment), key.sign(&chain_id, payment));
}
